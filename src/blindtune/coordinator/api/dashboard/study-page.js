// One study: its recommendation, rungs, trials and settings.

import {
  createBadge,
  createCard,
  createLegend,
  createMeter,
  createName,
  createPageHeader,
  createPlaceholder,
  createStateBadge,
  createTable,
  createWinnerBadge,
  formatNotice,
} from "./components.js";
import { createHtml } from "./dom.js";
import { formatCount, formatPercent, formatQuantity, formatScore, formatValue, getMetricScale } from "./format.js";
import { preserveViewState } from "./interaction.js";
import { createScoreChart } from "./score-chart.js";
import { LISTED_FAILURE_COUNT, listFailureCards } from "./study-failures.js";
import { createConstraintCard, createParetoCards } from "./study-goals.js";
import { createComparisonCard, createConfirmationCard, createCopyButton, createSettingsCard, createSummary } from "./study-result.js";
import { createEmptyPlaceholder, createLearningCurves, createParallelCoordinates, createRungLegend, findWinnerConfirmation } from "./trial-charts.js";
import { TrialSelection } from "./trial-selection.js";

const BEST_TRIAL_COUNT = 10;
const MAX_NARROW_AXIS_COUNT = 6;
const OUTCOME_COLORS = {
  promoted: "var(--accent)",
  completed: "var(--good)",
  pruned: "var(--ramp-low)",
  stopped: "var(--good)",
  waiting: "var(--warning)",
  open: "var(--highlight)",
  abandoned: "var(--bad)",
  cancelled: "var(--muted)",
};

function createFunnel(study) {
  const listSegments = (rung) =>
    Object.entries(OUTCOME_COLORS)
      .map(([outcome, color]) => ({ outcome, color, count: rung[`${outcome}_count`] }))
      .filter(({ count }) => count);
  const countEvaluations = (rung) => listSegments(rung).reduce((sum, { count }) => sum + count, 0);
  const startedCount = countEvaluations(study.rungs[0]);
  const createRow = (rung) =>
    createHtml(
      "div",
      {},
      createHtml(
        "p",
        {},
        createHtml("span", {}, formatQuantity(rung.epochs, "epoch")),
        createHtml("span", { class: "muted number" }, formatQuantity(countEvaluations(rung), "trial")),
      ),
      createHtml(
        "div",
        { class: "meter" },
        listSegments(rung).map(({ count, color }) =>
          createHtml("div", { style: { width: `${(100 * count) / startedCount}%`, "--tone": color } }),
        ),
      ),
      createLegend(listSegments(rung).map(({ outcome, count, color }) => [`${formatCount(count)} ${outcome}`, color])),
    );
  return createHtml("div", { class: "funnel" }, study.rungs.map(createRow));
}

const formatImportance = ({ importance, lower_bound: lower, upper_bound: upper }) =>
  importance ? `${formatPercent(importance)} (${Math.round(100 * lower)}–${formatPercent(upper)})` : `not detected (0–${formatPercent(upper)})`;

function createImportance(analysis) {
  const settings = analysis.settings.toSorted((left, right) => right.importance - left.importance);
  if (analysis.explained_variance === null) return createPlaceholder("Too few releases to estimate effects");
  if (!settings[0].importance) return createPlaceholder("Too little evidence to rank the settings");
  const rows = settings.map((setting) => [
    createName(setting.name),
    createMeter(setting.importance / settings[0].importance),
    createHtml("span", { class: "muted number" }, formatImportance(setting)),
  ]);
  const note = `Main effects explain ${formatPercent(analysis.explained_variance)} of the variance in rank. The shares have 90% intervals.`;
  return [createHtml("div", { class: "importance" }, rows), createHtml("p", { class: "footnote" }, note)];
}

/** Settings that only a confirmation ran, such as a baseline, have no curve. */
function findRecommendedRow({ study: { recommendation }, trials, confirmations }) {
  const confirmation = confirmations.find((row) => row.trial === recommendation?.original_trial);
  return confirmation ? { ...confirmation, means: [confirmation.mean], is_recommended: true } : trials.find((trial) => trial.is_recommended);
}

/** The edge of a scrolling table would cut off a number, so the rows of one that is too wide wrap. */
function stackOverflowingRows(container) {
  const table = container.firstChild;
  if (table.scrollWidth > table.clientWidth) table.classList.add("stacked");
}

/** `hasAllMatches()` tells whether the replica selected `analysis.trials` with the current filters. */
function createBestTrials(study, analysis, selection, { curveCard, confirmationCard }, hasAllMatches) {
  if (!analysis.trials.length) return createEmptyPlaceholder(study);
  const { spec } = study;
  const createButton = ({ trial }) =>
    createHtml("button", { class: "link", value: trial, "aria-pressed": trial === selection.trial }, String(trial));
  const confirmation = findWinnerConfirmation(analysis);
  const getLastRelease = (trial) =>
    trial.is_recommended && confirmation
      ? confirmation
      : { mean: trial.means.at(-1), epochs: trial.epochs ?? spec.rung_epochs[trial.means.length - 1] };
  function showConfirmation(event) {
    event.stopPropagation();
    confirmationCard.scrollIntoView({ block: "nearest" });
  }
  const createConfirmationLink = () =>
    createHtml("p", {}, createHtml("button", { class: "link", onclick: showConfirmation }, `confirmation ${confirmation.trial}`));
  function createRoleBadge(trial) {
    if (trial.is_recommended) return [" ", createWinnerBadge(study.recommendation, "recommended")];
    const isMissed = ({ constraint, metric }) => {
      const [, operator, bound] = constraint.split(" ");
      return (trial.metrics[metric] - Number(bound)) * (operator === "<=" ? 1 : -1) > 0;
    };
    return study.recommendation?.constraints.some(isMissed) ? [" ", createBadge("misses a constraint", "bad")] : null;
  }
  const columns = [
    { title: "Trial", render: (trial) => [createButton(trial), createRoleBadge(trial)] },
    {
      title: "Score",
      isNumeric: true,
      render: (trial) => [formatScore(getLastRelease(trial).mean, spec), trial.is_recommended && confirmation ? createConfirmationLink() : null],
    },
    { title: "Epochs", isNumeric: true, render: (trial) => String(getLastRelease(trial).epochs) },
    ...Object.keys(analysis.trials[0].metrics).map((name) => ({
      title: name,
      isNumeric: true,
      render: (trial) => formatScore((getLastRelease(trial).metrics ?? trial.metrics)[name], getMetricScale(spec, name)),
    })),
    ...analysis.settings.map(({ name }) => ({
      title: name,
      isNumeric: true,
      render: ({ params }) => (Object.hasOwn(params, name) ? formatValue(params, name) : "–"),
    })),
  ];
  function selectRow({ target }) {
    const button = target.closest("tbody tr")?.querySelector("button");
    if (!button || (target !== button && !getSelection().isCollapsed)) return;
    selection.selectTrial(Number(button.value));
    curveCard.scrollIntoView({ block: "nearest" });
  }
  const container = createHtml("div", { class: "selectable", onclick: selectRow });
  selection.addListener(() => {
    const matches = analysis.trials.filter((trial) => !selection.isExcluded(trial));
    const rows = [findRecommendedRow(analysis), ...matches.filter((trial) => !trial.is_recommended)].filter(Boolean);
    const table = createTable(columns, rows.slice(0, BEST_TRIAL_COUNT));
    const isPending = !hasAllMatches() && analysis.trials.length < analysis.released_trial_count;
    const note = isPending ? "Filtering the other trials…" : "No trial matches the filter. Click an axis to reset it.";
    const placeholder = isPending || !matches.length ? createPlaceholder(note) : "";
    preserveViewState(container, () => {
      container.replaceChildren(table, placeholder);
      stackOverflowingRows(container);
    });
  });
  return container;
}

function createCurveCaption(analysis, selection) {
  const caption = createHtml("p", { class: "footnote" });
  selection.addListener(() => {
    const selected = [...analysis.trials, findRecommendedRow(analysis)].find((trial) => trial?.trial === selection.trial);
    if (!selected) return caption.replaceChildren("Select a trial to see its curve.");
    const scores = selected.means.map((mean) => formatScore(mean, analysis.study.spec)).join(" → ");
    caption.replaceChildren(`Trial ${selected.trial}: ${scores} · `, createCopyButton(selected, "Copy its settings"));
  });
  return caption;
}

function describeStudy({ spec, dataset, owner, comparison }) {
  const parts = [
    `Trainer ${spec.trainer}`,
    `${spec.direction === "maximize" ? "higher" : "lower"} is better`,
    `dataset ${dataset}`,
    spec.shared_models && "shared models",
    !comparison && formatQuantity(Object.keys(spec.search_space).length, "setting"),
    !comparison && `${spec.sampler.replace("_", " ")} sampler`,
    spec.priority !== 1 && `priority ${spec.priority}`,
    owner && `owner ${owner}`,
  ];
  return parts.filter(Boolean).join(" · ");
}

export function createStudyPage(name) {
  const selection = new TrialSelection();
  const buildPath = () => {
    const filters = selection.listFilters();
    const query = filters.length ? `?${new URLSearchParams({ filters: JSON.stringify(filters) })}` : "";
    return `/studies/${encodeURIComponent(name)}/analysis${query}`;
  };
  return {
    title: name,
    get paths() {
      return [buildPath(), `/studies/${encodeURIComponent(name)}/failures?evaluation_count=${LISTED_FAILURE_COUNT}`];
    },
    render(container, { status, paths: [path], data: [analysis, failures] }) {
      const { study } = analysis;
      const { spec } = study;
      selection.removeListeners();
      const header = [
        createPageHeader(study.name, createStateBadge(study), describeStudy(study)),
        ...(study.notice ? [createHtml("p", { class: "notice" }, formatNotice(study.notice))] : []),
      ];
      if (study.comparison) return container.replaceChildren(...header, createComparisonCard(study), ...listFailureCards(failures));
      const scoreLegend = createLegend([
        ["estimate and 90% interval", "var(--accent)"],
        [`releases at ${formatQuantity(spec.rung_epochs.at(-1), "epoch")}`, "var(--ramp-low)"],
      ]);
      const scoreCard = createCard("Best score over time", scoreLegend, 8);
      const curveCard = createCard("Learning curves", "score by epochs", 4);
      const confirmationCard = createConfirmationCard(analysis);
      // The learning curves share their row with the table if the axes need the whole width.
      const [parallelSpan, tableSpan] = analysis.settings.length > MAX_NARROW_AXIS_COUNT ? [12, 8] : [8, 12];
      const parallelCard = createCard("Parallel coordinates", createRungLegend(spec), parallelSpan);
      const [paretoCards, drawParetoChart] = spec.second_objective ? createParetoCards(study) : [[], () => {}];
      container.replaceChildren(
        ...header,
        createSummary(analysis, status.time),
        scoreCard,
        createSettingsCard(study),
        ...(spec.constraints.length ? [createConstraintCard(study)] : []),
        ...paretoCards,
        confirmationCard,
        createCard("Rung funnel", "", 4, createFunnel(study)),
        createCard("Importance of settings", "at the first rung", 4, createImportance(analysis)),
        parallelCard,
        curveCard,
        createCard(
          "Best observed trials",
          `noise inflates the best observed scores${spec.constraints.length ? ", and their order ignores the constraints" : ""}`,
          tableSpan,
          createBestTrials(study, analysis, selection, { curveCard, confirmationCard }, () => path === buildPath()),
        ),
        ...listFailureCards(failures),
      );
      container.querySelectorAll(".selectable").forEach(stackOverflowingRows);
      const [scoreWidth, curveWidth, parallelWidth] = [scoreCard, curveCard, parallelCard].map(
        (card) => card.firstChild.clientWidth,
      );
      const sampleSize = `${formatCount(analysis.trials.length)} of ${formatQuantity(analysis.released_trial_count, "trial")}`;
      drawParetoChart();
      scoreCard.append(createScoreChart(study, analysis, status.time, scoreWidth));
      curveCard.append(createLearningCurves(study, analysis, curveWidth, selection), createCurveCaption(analysis, selection));
      parallelCard.append(
        createParallelCoordinates(study, analysis, parallelWidth, selection),
        createHtml("p", { class: "footnote" }, `Showing ${sampleSize}. Drag along an axis to filter, or focus it and press ↑ or ↓. A click or Escape resets it.`),
      );
    },
  };
}
