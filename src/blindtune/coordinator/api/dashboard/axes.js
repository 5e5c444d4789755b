// Scales, ticks and the frame of a Cartesian chart.

import { createSvg } from "./dom.js";

const TIME_STEPS = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600, 43200, 86400];
const MARGIN = { left: 46, right: 16, top: 8, bottom: 22 };
const [LABEL_GAP, MAX_DIGIT_WIDTH] = [8, 7.5];

export function createScale([low, high], [start, end]) {
  return (value) => start + ((value - low) / (high - low || 1)) * (end - start);
}

export const formatPath = (points) => `M${points.map(([x, y]) => `${x.toFixed(1)},${y.toFixed(1)}`).join("L")}`;

/** Return a padded range of `values` that omits the worst `outlierFraction` of them. */
export function computeScoreDomain(values, spec, outlierFraction, requiredValues = []) {
  const sign = spec.direction === "maximize" ? 1 : -1;
  const sorted = values.toSorted((left, right) => sign * (left - right));
  const included = [...sorted.slice(Math.floor(outlierFraction * sorted.length)), ...requiredValues];
  const [low, high] = [Math.min(...included), Math.max(...included)];
  const padding = 0.05 * (high - low) || 0.01 * (spec.score_range[1] - spec.score_range[0]);
  return [low - padding, high + padding];
}

function computeRoundStep(minimumStep) {
  const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= minimumStep);
}

function listMultiples([low, high], step) {
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, index) => (first + index) * step);
}

/** Return [value, label] pairs at round values. */
export function computeTicks(domain, maxCount) {
  const step = computeRoundStep((domain[1] - domain[0]) / maxCount);
  const digitCount = Math.min(Math.max(-Math.floor(Math.log10(step)), 0), 20);
  return listMultiples(domain, step).map((value) => [value, value.toFixed(digitCount)]);
}

export function computeTimeTicks(seconds, maxCount) {
  const minimumStep = seconds / maxCount;
  const step = TIME_STEPS.find((candidate) => candidate >= minimumStep);
  return listMultiples([0, seconds], step ?? 86400 * computeRoundStep(minimumStep / 86400));
}

/** Return the chart, its plot area, which clips its content, and the scales within that area. */
export function createFrame({ label, width, height, xDomain, xTicks, yDomain }) {
  const yTicks = computeTicks(yDomain, 6);
  const left = Math.max(MARGIN.left, ...yTicks.map(([, text]) => LABEL_GAP + MAX_DIGIT_WIDTH * text.length));
  const plotWidth = width - left - MARGIN.right;
  const plotHeight = height - MARGIN.top - MARGIN.bottom;
  const scaleX = createScale(xDomain, [0, plotWidth]);
  const scaleY = createScale(yDomain, [plotHeight, 0]);
  const plot = createSvg("svg", { x: left, y: MARGIN.top, width: plotWidth, height: plotHeight, role: "none" });
  const chart = createSvg(
    "svg",
    { width, height, role: "img", "aria-label": label },
    yTicks.map(([value, text]) => {
      const y = Math.round(MARGIN.top + scaleY(value)) + 0.5;
      return [
        createSvg("line", { class: "grid-line", x1: left, x2: width - MARGIN.right, y1: y, y2: y }),
        createSvg("text", { x: left - LABEL_GAP, y: y + 4, "text-anchor": "end" }, text),
      ];
    }),
    xTicks.map(([value, text]) =>
      createSvg("text", { x: left + scaleX(value), y: height - 4, "text-anchor": "middle" }, text),
    ),
    plot,
  );
  const getPointerX = (event) => event.clientX - chart.getBoundingClientRect().left - left;
  return { chart, plot, scaleX, scaleY, getPointerX };
}
