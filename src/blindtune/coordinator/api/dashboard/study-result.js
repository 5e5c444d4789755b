// A study's result: its key figures, recommended settings and confirmation.

import {
  createBadge,
  createCard,
  createName,
  createPlaceholder,
  createProperties,
  createResultBadge,
  createStatistics,
  createTable,
  createWinnerBadge,
  describeInfeasibility,
  formatNotice,
} from "./components.js";
import { createHtml } from "./dom.js";
import {
  formatBestScore,
  formatCount,
  formatDuration,
  formatInterval,
  formatParams,
  formatPercent,
  formatQuantity,
  formatScore,
  formatTime,
  getMetricScale,
  getRunningSeconds,
} from "./format.js";
import { formatJson } from "./json.js";

/** If the baseline is recommended, the gain is that of the best other trial. */
function describeGain({ recommendation: best, spec }) {
  if (!best?.gain_verdict) return ["Gain over baseline", "–", "not measured"];
  const label = best.is_baseline ? `Gain of trial ${best.gain_trial}` : "Gain over baseline";
  return [label, formatScore(best.gain.estimate, spec), `90%: ${formatInterval(best.gain, spec)}`, best.gain_verdict];
}

function describeDuration(study, currentTime) {
  const duration = formatDuration(getRunningSeconds(study, currentTime));
  if (study.expected_end_time === null) return ["Duration", duration, `created ${formatTime(study.created_time)}`];
  const seconds = study.expected_end_time - currentTime;
  return ["Expected finish", seconds < 1 ? "soon" : `in ${formatDuration(seconds)}`, `running for ${duration}`];
}

export function createSummary({ study, final_noise_sd: noiseSd }, currentTime) {
  const { spec, recommendation, rungs } = study;
  const abandonedCount = rungs.reduce((sum, rung) => sum + rung.abandoned_count, 0);
  const abandoned = abandonedCount ? `, ${formatCount(abandonedCount)} abandoned` : "";
  return createStatistics([
    [
      `${describeInfeasibility(recommendation) ? "Closest trial's" : "Best"} ${spec.metric ?? "score"}`,
      formatBestScore(study),
      ...(recommendation ? [`90%: ${formatInterval(recommendation, spec)}`, createResultBadge(recommendation)] : ["no recommendation"]),
    ],
    ...(spec.baseline ? [describeGain(study)] : []),
    ["Progress", formatPercent(study.progress), `${formatCount(study.finished_trial_count)} of ${formatQuantity(spec.trial_count, "trial")} finished`],
    ["Open trials", formatCount(study.open_trial_count), `${formatCount(study.waiting_trial_count)} waiting${abandoned}`],
    describeDuration(study, currentTime),
    ["Privacy noise", formatScore(noiseSd, spec), `SD at ${formatQuantity(rungs.at(-1).epochs, "epoch")}`],
  ]);
}

export function createCopyButton(trial, label = "Copy as JSON") {
  async function copyParams({ target }) {
    try {
      await navigator.clipboard.writeText(formatJson(trial, "params"));
      target.textContent = "Copied";
    } catch {
      target.textContent = "The browser refused to copy";
    }
  }
  return createHtml("button", { class: "link", "aria-label": label, onclick: copyParams }, label);
}

export function createSettingsCard({ recommendation, result_summary: summary }) {
  const warning = describeInfeasibility(recommendation);
  const title = warning ? `Closest settings (${warning})` : "Recommended settings";
  if (!recommendation) return createCard(title, "", 4, createPlaceholder(summary));
  const note = [`trial ${recommendation.original_trial} · `, createCopyButton(recommendation)];
  const { params } = recommendation;
  const keepNumberWhole = ([name, text]) => [name, typeof params[name] === "number" ? createHtml("span", { class: "number" }, text) : text];
  return createCard(title, note, 4, createProperties(formatParams(params).map(keepNumberWhole)));
}

function createConfirmationTable({ study: { spec, recommendation }, trials, confirmations, baseline_params: baselineParams }) {
  // The replica decodes all three from codes, so equal settings have equal text.
  const matchParams = (params, other) => formatJson([params], 0) === formatJson([other], 0);
  const describeRole = ({ params }) => {
    const isBaseline = matchParams(params, baselineParams);
    if (matchParams(params, recommendation?.params)) return createWinnerBadge(recommendation, isBaseline ? "winner (baseline)" : "winner");
    return isBaseline ? createBadge("baseline", "muted") : createBadge("candidate", "accent");
  };
  const released = [...trials, ...confirmations.filter((row) => row.mean !== null)];
  const describeTrial = ({ trial, params }) => {
    const original = Math.min(...released.filter((row) => matchParams(params, row.params)).map((row) => row.trial));
    return [String(trial), original < trial ? createHtml("p", { class: "muted" }, ` repeats ${original}`) : null];
  };
  const columns = [
    { title: "Trial", render: describeTrial },
    { title: "Settings", render: describeRole },
    { title: "Score", isNumeric: true, render: (row) => (row.mean === null ? row.outcome : formatScore(row.mean, spec)) },
    { title: "Sites", isNumeric: true, render: (row) => String(row.cohort_size || "–") },
  ];
  return createTable(columns, confirmations);
}

function formatEstimate(value, spec) {
  return [formatScore(value.estimate, spec), createHtml("p", { class: "muted number" }, ` (90%: ${formatInterval(value, spec)})`)];
}

function listMetrics(best, spec) {
  const [label, others] = best.is_baseline ? [`trial ${best.gain_trial}`, best.gain_trial_metrics] : ["baseline", best.baseline_metrics];
  return Object.entries(best.metrics).flatMap(([name, value]) => [
    [name, formatEstimate(value, getMetricScale(spec, name))],
    ...(Object.hasOwn(others, name) ? [[`${name}, ${label}`, formatEstimate(others[name], getMetricScale(spec, name))]] : []),
  ]);
}

/** Earlier releases recorded no cause. */
function listMissingSites(best) {
  const entries = [
    ["Failed sites", best.failed_sites],
    ["Late sites", best.late_sites],
    ["Offline sites", best.offline_sites],
    ["Declining sites", best.declining_sites],
    ["Down-weighted sites", best.down_weighted_sites],
    ["Missing sites", best.reasons === null ? best.missing_sites : []],
  ];
  return entries.filter(([, names]) => names.length).map(([label, names]) => [label, names.join(", ")]);
}

function createResultDetails({ recommendation: best, spec, model }) {
  const modelScore = model ? [["Model", model.digest.slice(0, 12)]] : best.model_score ? [["Exported models", formatEstimate(best.model_score, spec)]] : [];
  const metrics = listMetrics(best, spec);
  const metricsNote = "The reported metrics' intervals cover the privacy noise, missing sites and the training seed.";
  const weightNote = "Down-weighted sites finished, but left the round or lack a member of their group. A confirmation's count of sites includes the latter.";
  return [
    createProperties([...listMissingSites(best), ...modelScore, ...metrics]),
    metrics.length && spec.reported_metrics.length ? createHtml("p", { class: "footnote" }, metricsNote) : null,
    best.down_weighted_sites.length ? createHtml("p", { class: "footnote" }, weightNote) : null,
  ];
}

export function createComparisonCard({ comparison: { scores, difference }, result_summary: summary, spec }) {
  const columns = [
    { title: "Model", render: (row) => createName(row.label) },
    { title: "SHA-256", render: (row) => row.digest.slice(0, 12) },
    { title: spec.metric, isNumeric: true, render: ({ score }) => (score ? formatScore(score.estimate, spec) : "–") },
    { title: "90% interval", isNumeric: true, render: ({ score }) => (score ? formatInterval(score, spec) : "–") },
    { title: "Sites", isNumeric: true, render: (row) => String(row.cohort_size || "–") },
  ];
  const rows = scores.length > 1 ? [...scores, { label: "Difference", digest: "", score: difference }] : scores;
  return createCard("Comparison", "", 12, createHtml("p", { class: "summary" }, summary), createTable(columns, rows));
}

export function createConfirmationCard(analysis) {
  const { recommendation, result_summary: summary } = analysis.study;
  return createCard(
    "Confirmation",
    recommendation && createResultBadge(recommendation),
    4,
    createHtml("p", { class: "summary" }, formatNotice(summary)),
    recommendation && createResultDetails(analysis.study),
    analysis.confirmations.length ? createConfirmationTable(analysis) : null,
  );
}
