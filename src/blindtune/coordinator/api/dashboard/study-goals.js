// A result's constraints, and the Pareto front of a study with two objectives.

import { computeScoreDomain, computeTicks, createFrame, formatPath } from "./axes.js";
import {
  createBadge,
  createCard,
  createLegend,
  createPlaceholder,
  createTable,
  createWinnerBadge,
  getTooltipAnchor,
  hideTooltip,
  REQUIRED_PROBABILITY,
  showTooltip,
} from "./components.js";
import { createHtml, createSvg } from "./dom.js";
import { formatInterval, formatParams, formatProbability, formatQuantity, formatScore, getMetricScale } from "./format.js";
import { addArrowKeys } from "./interaction.js";
import { createCopyButton } from "./study-result.js";

export function createConstraintCard({ recommendation: best, spec }) {
  const title = "Constraints";
  if (!best) return createCard(title, "", 12, createPlaceholder(spec.constraints.join(", ")));
  const createProbability = (value, text = "") => createBadge(text + formatProbability(value), value >= REQUIRED_PROBABILITY ? "good" : "bad");
  const columns = [
    { title: "Constraint", render: (row) => createHtml("span", { class: "wrapped" }, row.constraint) },
    { title: "Estimate", isNumeric: true, render: ({ metric }) => formatScore(best.metrics[metric].estimate, getMetricScale(spec, metric)) },
    { title: "90% interval", isNumeric: true, render: ({ metric }) => formatInterval(best.metrics[metric], getMetricScale(spec, metric)) },
    { title: "Probability", isNumeric: true, render: (row) => createProbability(row.probability) },
  ];
  const note = createProbability(best.feasibility, `trial ${best.original_trial} meets all: `);
  return createCard(title, note, 12, createTable(columns, best.constraints));
}

function createParetoChart({ recommendation: best, spec }, width) {
  const { trials, metric } = best.pareto_front;
  const scale = getMetricScale(spec, metric);
  const listBounds = (key) => trials.flatMap((trial) => [trial[key].lower_bound, trial[key].upper_bound]);
  const xDomain = computeScoreDomain(listBounds("second_objective"), scale, 0);
  const { chart, plot, scaleX, scaleY, getPointerX } = createFrame({
    label: "Pareto front",
    width,
    height: 260,
    xDomain,
    xTicks: computeTicks(xDomain, width / 80),
    yDomain: computeScoreDomain(listBounds("score"), spec, 0),
  });
  const points = trials.map((trial) => [scaleX(trial.second_objective.estimate), scaleY(trial.score.estimate)]);
  const listBars = ({ score, second_objective: second }, index) => {
    const [x, y] = points[index];
    return [
      formatPath([[x, scaleY(score.lower_bound)], [x, scaleY(score.upper_bound)]]),
      formatPath([[scaleX(second.lower_bound), y], [scaleX(second.upper_bound), y]]),
    ];
  };
  const markers = points.map(([cx, cy], index) =>
    createSvg("circle", { class: trials[index].trial === best.original_trial ? "pareto-point recommended" : "pareto-point", cx, cy, r: 4 }),
  );
  plot.append(createSvg("path", { class: "error-bars", d: trials.flatMap(listBars).join("") }), ...markers);
  const order = [...trials.keys()].toSorted((left, right) => points[left][0] - points[right][0]);
  let position = -1;

  function showTrial(index, event) {
    const trial = trials[index];
    position = order.indexOf(index);
    showTooltip(event ?? getTooltipAnchor(markers[index]), `Trial ${trial.trial}`, [
      [spec.metric ?? "score", formatScore(trial.score.estimate, spec)],
      [metric, formatScore(trial.second_objective.estimate, scale)],
      ...formatParams(trial.params),
    ]);
  }

  function followPointer(event) {
    const distances = points.map(([x]) => Math.abs(x - getPointerX(event)));
    showTrial(distances.indexOf(Math.min(...distances)), event);
  }

  Object.assign(chart, { onpointermove: followPointer, onclick: followPointer, onpointerleave: hideTooltip, onblur: hideTooltip });
  addArrowKeys(chart, (offset) => showTrial(order[Math.min(Math.max(position + offset, 0), order.length - 1)]));
  return chart;
}

function createParetoTable({ recommendation: best, spec }) {
  const { trials, metric } = best.pareto_front;
  const createColumn = (title, key, scale) => ({
    title,
    isNumeric: true,
    render: (trial) => [formatScore(trial[key].estimate, scale), createHtml("p", { class: "muted" }, formatInterval(trial[key], scale))],
  });
  const columns = [
    { title: "Trial", render: ({ trial }) => [String(trial), trial === best.original_trial ? [" ", createWinnerBadge(best, "recommended")] : null] },
    createColumn(spec.metric ?? "Score", "score", spec),
    createColumn(metric, "second_objective", getMetricScale(spec, metric)),
    { title: "Epochs", isNumeric: true, render: (trial) => String(trial.epochs) },
    ...(spec.constraints.length ? [{ title: "Feasible", isNumeric: true, render: (trial) => formatProbability(trial.feasibility) }] : []),
    { title: "Settings", isNumeric: true, render: (trial) => createCopyButton(trial, `Copy trial ${trial.trial}`) },
  ];
  return createHtml("div", { class: "selectable pareto" }, createTable(columns, trials));
}

/** Return the cards, and a function that draws the chart once they have a width. */
export function createParetoCards(study) {
  const { spec, recommendation: best } = study;
  const front = best?.pareto_front;
  if (!front?.trials.length) {
    const text = front ? "No trial is likely enough to meet the constraints" : "No release yet";
    return [[createCard("Pareto front", "", 12, createPlaceholder(text))], () => {}];
  }
  const describeAxis = (name, direction) => `${name}, ${direction === "maximize" ? "higher" : "lower"} is better`;
  const chartCard = createCard("Pareto front", createLegend([["recommended", "var(--highlight)"]]), 4);
  const axes = `Vertical: ${describeAxis(spec.metric ?? "score", spec.direction)}. Horizontal: ${describeAxis(front.metric, front.direction)}. Point at a trial for its settings.`;
  const note = `estimates at ${formatQuantity(spec.rung_epochs.at(-1), "epoch")}, with 90% intervals`;
  const drawChart = () => chartCard.append(createParetoChart(study, chartCard.firstChild.clientWidth), createHtml("p", { class: "footnote" }, axes));
  return [[chartCard, createCard("Best trade-offs", note, 8, createParetoTable(study))], drawChart];
}
