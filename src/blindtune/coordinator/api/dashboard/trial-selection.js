// The selected trial and the filters of a study's page, which its charts and its table share.

export class TrialSelection {
  /** The number of the selected trial. */
  trial = null;
  /** Maps an axis key to {low, high, getCoordinate(trial)}. */
  brushes = new Map();
  #listeners = [];

  isExcluded(trial) {
    const isOutside = ({ low, high, getCoordinate }) => getCoordinate(trial) < low || getCoordinate(trial) > high;
    return [...this.brushes.values()].some(isOutside);
  }

  selectTrial(trial) {
    this.trial = trial;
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
