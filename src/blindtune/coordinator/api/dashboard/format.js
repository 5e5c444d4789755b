// Conversion of numbers, times and names to display text.

import { formatJson } from "./json.js";

const MAX_LISTED_NAME_COUNT = 8;
const countFormat = new Intl.NumberFormat("en-US");

export const formatCount = (count) => countFormat.format(count);

export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

export const formatPercent = (fraction, digitCount = 0) =>
  fraction === null ? "–" : `${(100 * fraction).toFixed(digitCount)}%`;

/** Shorten `text` in the middle, since similar names tend to differ at the end. */
export function truncateText(text, length) {
  const characters = [...text];
  if (characters.length <= length) return text;
  const tailLength = Math.max(Math.floor(length / 3), 1);
  return `${characters.slice(0, Math.max(length - tailLength - 1, 1)).join("")}…${characters.slice(-tailLength).join("")}`;
}

export function joinNames(names) {
  const omittedCount = names.length - MAX_LISTED_NAME_COUNT;
  return names.slice(0, MAX_LISTED_NAME_COUNT).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

export const formatTime = (seconds) =>
  new Date(1000 * seconds).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });

/** Format the setting `holder[key]` exactly. A string has quotes if it resembles another type. */
export function formatValue(holder, key) {
  const value = holder[key];
  if (typeof value === "string" && Number.isNaN(Number(value)) && !/^(true|false|null|True|False|None|[[{"].*)$/.test(value)) return value;
  // This is Python's notation, which `study show` prints.
  if (typeof value === "number" && value && Math.abs(value) < 1e-4) return value.toExponential().replace(/e-(\d)$/, "e-0$1");
  return formatJson(holder, key);
}

/** Return [name, text] pairs. */
export const formatParams = (params) => Object.keys(params).map((name) => [name, formatValue(params, name)]);

/** Format `score` with a resolution of 1e-4 of the study's score range. */
export function formatScore(score, spec) {
  if (score === undefined || score === null) return "–";
  const digitCount = 4 - Math.floor(Math.log10(spec.score_range[1] - spec.score_range[0]));
  return score.toFixed(Math.min(Math.max(digitCount, 0), 20));
}

/** Return what `formatScore` needs to format a tracked or reported metric. */
export const getMetricScale = ({ measurements }, name) => ({ score_range: Object.hasOwn(measurements, name) ? measurements[name] : [0, 1] });

/** Round down, and never to a certainty. */
export function formatProbability(probability) {
  if (probability < 0.01) return "<1%";
  return probability > 0.99 ? ">99%" : `${Math.floor(100 * probability + 1e-9)}%`;
}

/** The arrow points towards better scores. */
export function formatBestScore({ recommendation, spec }) {
  return `${formatScore(recommendation?.estimate, spec)} ${spec.direction === "maximize" ? "↑" : "↓"}`;
}

export const formatInterval = (recommendation, spec) =>
  `${formatScore(recommendation.lower_bound, spec)} – ${formatScore(recommendation.upper_bound, spec)}`;

/** The time during which a study was queued, paused or ended does not count. */
export const getRunningSeconds = (study, currentTime) => (study.stopped_time ?? currentTime) - study.created_time - study.stopped_seconds;

export function formatDuration(seconds) {
  const total = Math.max(Math.round(seconds), 0);
  for (const [size, unit, minorSize, minorUnit] of [
    [86400, "d", 3600, "h"],
    [3600, "h", 60, "m"],
    [60, "m", 1, "s"],
  ]) {
    if (total < size) continue;
    const minor = Math.floor((total % size) / minorSize);
    return `${Math.floor(total / size)}${unit}${minor ? ` ${minor}${minorUnit}` : ""}`;
  }
  return `${total}s`;
}
