// The selected trial and the filters of a study's page, which its charts and its table share.

export class TrialSelection {
  /** The number of the selected trial. The history entry keeps it across a reload. */
  trial = history.state?.trial ?? null;
  /** Maps an axis key to {low, high, filter}, where `filter` is the API's `TrialFilter`. */
  brushes = new Map();
  #listeners = [];

  isExcluded(trial) {
    return this.listFilters().some(({ setting_index: index, low, high, includes_inactive: includesInactive }) => {
      const value = index === undefined ? trial.means.at(-1) : trial.coordinates[index];
      return value === null ? !includesInactive : value < low || value > high;
    });
  }

  listFilters() {
    return [...this.brushes.values()].map(({ filter }) => filter);
  }

  selectTrial(trial) {
    this.trial = trial;
    history.replaceState({ ...history.state, trial }, "");
    this.#notifyListeners();
  }

  /** A `brush` of null removes the filter of the axis. */
  setBrush(key, brush) {
    if (brush) this.brushes.set(key, brush);
    else this.brushes.delete(key);
    this.#notifyListeners();
  }

  /** Call `listener` now, and after each change. */
  addListener(listener) {
    this.#listeners.push(listener);
    listener();
  }

  removeListeners() {
    this.#listeners = [];
  }

  #notifyListeners() {
    for (const listener of this.#listeners) listener();
  }
}
