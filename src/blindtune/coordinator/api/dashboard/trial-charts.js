// Charts with one line per trial, colored by the highest rung that the trial reached.

import { computeScoreDomain, computeTicks, createFrame, createScale, formatPath } from "./axes.js";
import { createLegend, createPlaceholder, getTooltipAnchor, hideTooltip, showTooltip } from "./components.js";
import { createSvg } from "./dom.js";
import { formatParams, formatQuantity, formatScore, formatValue, truncateText } from "./format.js";
import { addArrowKeys } from "./interaction.js";

const LABEL_GAP = 6;
const MIN_AXIS_SPACING = 64;
// The unit coordinate, below the axis, at which an inactive conditional setting is drawn.
const INACTIVE_COORDINATE = -0.08;
const BRUSH_STEP = 0.1;
const textContext = new OffscreenCanvas(0, 0).getContext("2d");

/** Shorten `text` to at most `width` pixels in the font of an axis title. */
function fitText(text, width) {
  textContext.font = `550 11px ${getComputedStyle(document.body).fontFamily}`;
  let length = Math.min(text.length, Math.floor(width));
  while (length > 3 && textContext.measureText(truncateText(text, length)).width > width) length -= 1;
  return truncateText(text, length);
}

function getRungColor(rung, spec) {
  const percent = (100 * (rung + 0.01)) / (spec.rung_epochs.length - 0.99);
  return `color-mix(in oklab, var(--accent) ${percent.toFixed(0)}%, var(--ramp-low))`;
}

export function createRungLegend(spec) {
  return createLegend([
    ...spec.rung_epochs.map((epochs, rung) => [formatQuantity(epochs, "epoch"), getRungColor(rung, spec)]),
    ["recommended", "var(--highlight)"],
  ]);
}

/** The recommended trial may have stopped at a low rung, and only its confirmation has the last. */
export const findWinnerConfirmation = ({ study, confirmations }) =>
  confirmations.find((row) => row.trial === study.recommendation?.trial && row.mean !== null);

export const createEmptyPlaceholder = (study) =>
  createPlaceholder(study.ended_time === null ? "No release yet" : "The study ended without a release");

function showTrialTooltip(position, trial, spec) {
  const describeMean = (mean, rung) => [`Score at ${formatQuantity(spec.rung_epochs[rung], "epoch")}`, formatScore(mean, spec)];
  showTooltip(position, `Trial ${trial.trial}`, [...trial.means.map(describeMean), ...formatParams(trial.params)]);
}

/** Return the lines, which follow `selection`, and let the keyboard step through them in `chart`. */
function createTrialLines(chart, { study: { spec }, trials }, selection, listPoints) {
  const formatLine = (trial) => `${formatPath(listPoints(trial))}h0`;
  const paintOrder = trials.toReversed().sort((left, right) => left.is_recommended - right.is_recommended);
  const lines = paintOrder.map((trial) =>
    createSvg("path", {
      class: `trial${trial.is_recommended ? " recommended" : ""}${listPoints(trial).length === 1 ? " point" : ""}`,
      d: formatLine(trial),
      style: { "--tone": getRungColor(trial.means.length - 1, spec) },
      onpointerenter: (event) => showTrialTooltip(event, trial, spec),
      onpointerleave: hideTooltip,
      onclick: (event) => {
        selection.selectTrial(trial.trial);
        showTrialTooltip(event, trial, spec);
      },
    }),
  );
  const selectedLine = createSvg("path", { class: "selected" });
  selection.addListener(() => {
    lines.forEach((line, index) => line.classList.toggle("excluded", selection.isExcluded(paintOrder[index])));
    const selected = trials.find((trial) => trial.trial === selection.trial);
    selectedLine.setAttribute("d", selected ? formatLine(selected) : "");
  });
  chart.onblur = hideTooltip;
  addArrowKeys(chart, (offset) => {
    const included = trials.filter((trial) => !selection.isExcluded(trial));
    const trial = included[Math.max(included.findIndex(({ trial }) => trial === selection.trial) + offset, 0)];
    if (!trial) return;
    selection.selectTrial(trial.trial);
    showTrialTooltip(getTooltipAnchor(selectedLine), trial, spec);
  });
  return [...lines, selectedLine];
}

export function createLearningCurves(study, analysis, width, selection) {
  if (!analysis.trials.length) return createEmptyPlaceholder(study);
  const positions = study.spec.rung_epochs.map(Math.log);
  const confirmation = findWinnerConfirmation(analysis);
  const padding = 0.03 * (positions.at(-1) - positions[0]) || 1;
  const { chart, plot, scaleX, scaleY } = createFrame({
    label: "Learning curves",
    width,
    height: 252,
    xDomain: [positions[0] - padding, positions.at(-1) + padding],
    xTicks: study.spec.rung_epochs.map((epochs, rung) => [positions[rung], String(epochs)]),
    yDomain: computeScoreDomain(analysis.trials.flatMap((trial) => trial.means), study.spec, 0.04, confirmation ? [confirmation.mean] : []),
  });
  const listPoints = (trial) => trial.means.map((mean, rung) => [scaleX(positions[rung]), scaleY(mean)]);
  plot.append(...createTrialLines(chart, analysis, selection, listPoints));
  if (confirmation) {
    const title = createSvg("title", {}, `Confirmation ${confirmation.trial}: ${formatScore(confirmation.mean, study.spec)}`);
    plot.append(createSvg("circle", { class: "confirmation-point", cx: scaleX(positions.at(-1)), cy: scaleY(confirmation.mean), r: 4 }, title));
  }
  return chart;
}

/** Return the axes of the `maxCount` most important settings, in the order of the search space. */
function listSettingAxes({ settings, trials }, maxCount) {
  const axes = settings.map(({ name, importance, ticks }, index) => {
    const labels = ticks.map((tick) => [tick[0], formatValue(tick, 1)]);
    const isEverInactive = trials.some((trial) => trial.coordinates[index] === null);
    return {
      key: index,
      name,
      importance,
      ticks: isEverInactive ? [...labels, [INACTIVE_COORDINATE, "inactive"]] : labels,
      getCoordinate: (trial) => trial.coordinates[index] ?? INACTIVE_COORDINATE,
      createFilter: (low, high) => ({
        setting_index: index,
        low,
        high,
        includes_inactive: low <= INACTIVE_COORDINATE && INACTIVE_COORDINATE <= high,
      }),
    };
  });
  axes.sort((left, right) => right.importance - left.importance);
  return axes.slice(0, maxCount).sort((left, right) => left.key - right.key);
}

export function createParallelCoordinates(study, analysis, width, selection) {
  if (!analysis.trials.length) return createEmptyPlaceholder(study);
  const confirmation = findWinnerConfirmation(analysis);
  const getLastScore = (trial) => (trial.is_recommended && confirmation ? confirmation.mean : trial.means.at(-1));
  const [low, high] = computeScoreDomain(analysis.trials.map(getLastScore), study.spec, 0.04);
  // The domain omits outliers, which the recommended trial must not be.
  const scoreDomain = [Math.min(low, confirmation?.mean ?? low), Math.max(high, confirmation?.mean ?? high)];
  const scaleScore = createScale(scoreDomain, [0, 1]);
  const scoreTicks = computeTicks(scoreDomain, 6).map(([value, label]) => [scaleScore(value), label]);
  const getScoreCoordinate = (trial) => Math.min(Math.max(scaleScore(getLastScore(trial)), 0), 1);
  const getScore = createScale([0, 1], scoreDomain);
  // Outliers are drawn at the ends of the axis.
  const createScoreFilter = (low, high) => ({ low: low > 0 ? getScore(low) : undefined, high: high < 1 ? getScore(high) : undefined });
  const axes = [
    ...listSettingAxes(analysis, Math.floor(width / MIN_AXIS_SPACING) - 1),
    { key: "score", name: "score", ticks: scoreTicks, getCoordinate: getScoreCoordinate, createFilter: createScoreFilter },
  ];
  const [height, top, bottom, margin] = [270, 44, 246, 44];
  const scaleX = createScale([0, axes.length - 1], [margin, width - margin]);
  const scaleY = createScale([0, 1], [bottom, top]);
  const spacing = scaleX(1) - scaleX(0);
  // Titles that do not fit side by side alternate between two rows.
  const titleRowCount = axes.every(({ name }) => fitText(name, spacing - LABEL_GAP) === name) ? 1 : 2;
  const chart = createSvg("svg", { width, height, role: "img", "aria-label": "Parallel coordinates" });
  const lines = createTrialLines(chart, analysis, selection, (trial) =>
    axes.map((axis, index) => [scaleX(index), scaleY(axis.getCoordinate(trial))]),
  );
  const brushRectangles = axes.map(() => createSvg("rect", { class: "brush", x: -6, width: 12, rx: 3 }));

  function drawBrushes() {
    brushRectangles.forEach((rectangle, index) => {
      const { low = 0, high = 0 } = selection.brushes.get(axes[index].key) ?? {};
      rectangle.setAttribute("y", scaleY(high));
      rectangle.setAttribute("height", scaleY(low) - scaleY(high));
    });
  }

  function startBrush(startEvent, axis) {
    const getCoordinate = (event) => (bottom - event.clientY + chart.getBoundingClientRect().top) / (bottom - top);
    const area = startEvent.target;
    area.setPointerCapture(startEvent.pointerId);
    area.onpointermove = (event) => {
      const [low, high] = [startEvent, event].map(getCoordinate).sort((left, right) => left - right);
      selection.setBrush(axis.key, { low, high, filter: axis.createFilter(low, high) });
    };
    area.onlostpointercapture = () => (area.onpointermove = null);
    selection.setBrush(axis.key, null);
  }

  /** ↑ raises the filter's lower end and ↓ lowers its upper end. With Shift, they widen it. */
  function moveBrush(event, axis) {
    if (event.key === "Escape") return selection.setBrush(axis.key, null);
    const step = { ArrowUp: BRUSH_STEP, ArrowDown: -BRUSH_STEP }[event.key];
    if (!step || event.altKey || event.metaKey) return;
    event.preventDefault();
    event.stopPropagation();
    const ends = { low: -BRUSH_STEP, high: 1, ...selection.brushes.get(axis.key) };
    const end = step > 0 === event.shiftKey ? "high" : "low";
    ends[end] = Math.min(Math.max(Math.round(100 * (ends[end] + step)) / 100, -BRUSH_STEP), 1);
    const { low, high } = ends;
    if (low < high) selection.setBrush(axis.key, { low, high, filter: axis.createFilter(low, high) });
  }

  /** A label is centered on its axis, as far as the chart's edges allow. */
  function createLabel(index, fullText, maxWidth, attributes) {
    const edgeDistance = Math.min(scaleX(index), width - scaleX(index));
    const text = fitText(fullText, Math.min(maxWidth, maxWidth / 2 + edgeDistance) - LABEL_GAP);
    const overflow = Math.max((textContext.measureText(text).width + LABEL_GAP) / 2 - edgeDistance, 0);
    return createSvg("text", { ...attributes, x: index ? -overflow : overflow }, text, createSvg("title", {}, fullText));
  }

  const createAxis = (axis, index) =>
    createSvg(
      "g",
      { transform: `translate(${Math.round(scaleX(index)) + 0.5})`, "text-anchor": "middle" },
      createSvg("line", { class: "axis-line", y1: top, y2: bottom }),
      createLabel(index, axis.name, titleRowCount * spacing, { class: "axis-title", y: 28 - 16 * (index % titleRowCount) }),
      brushRectangles[index],
      axis.ticks.map(([coordinate, text]) => createLabel(index, text, spacing, { class: "axis-label", y: scaleY(coordinate) + 3 })),
      createSvg("rect", {
        class: "brush-area",
        x: -12,
        y: top - 8,
        width: 24,
        height: height - top + 8,
        tabindex: 0,
        "aria-label": `Filter by ${axis.name}`,
        "aria-description": "The up and down keys narrow the filter, or with Shift widen it. Escape resets it.",
        onpointerdown: (event) => startBrush(event, axis),
        onkeydown: (event) => moveBrush(event, axis),
      }),
    );
  chart.append(...lines, ...axes.map(createAxis));
  selection.addListener(drawBrushes);
  return chart;
}
