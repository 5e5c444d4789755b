// A study's result: its key figures, recommended settings and confirmation.

import { createBadge, createCard, createPlaceholder, createProperties, createStatistics, createTable } from "./components.js";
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
} from "./format.js";
import { formatJson } from "./json.js";

const UNIT_RANGE = { score_range: [0, 1] };

function describeGain({ recommendation, spec }) {
  const gain = recommendation?.gain;
  if (!gain) return ["–", "not measured"];
  if (recommendation.is_baseline) return ["None", "no trial beat the baseline"];
  return [formatScore(gain.estimate, spec), `90%: ${formatInterval(gain, spec)}`];
}

function describeDuration(study, currentTime) {
  const duration = formatDuration((study.ended_time ?? currentTime) - study.created_time);
  if (study.expected_end_time === null) return ["Duration", duration, `since ${formatTime(study.created_time)}`];
  const seconds = study.expected_end_time - currentTime;
  return ["Expected finish", seconds < 1 ? "soon" : `in ${formatDuration(seconds)}`, `running for ${duration}`];
}

export function createSummary({ study, final_noise_sd: noiseSd }, currentTime) {
  const { spec, recommendation, rungs } = study;
  const abandonedCount = rungs.reduce((sum, rung) => sum + rung.abandoned_count, 0);
  const abandoned = abandonedCount ? `, ${formatCount(abandonedCount)} abandoned` : "";
  return createStatistics([
    [
      `Best ${spec.metric ?? "score"}`,
      formatBestScore(study),
      recommendation ? `90%: ${formatInterval(recommendation, spec)}` : "no recommendation",
    ],
    ...(spec.baseline ? [["Gain over baseline", ...describeGain(study)]] : []),
    ["Progress", formatPercent(study.progress), `of the work for ${formatQuantity(spec.trial_count, "trial")}`],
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
  const title = "Recommended settings";
  if (!recommendation) return createCard(title, "", 4, createPlaceholder(summary));
  const note = [`trial ${recommendation.original_trial} · `, createCopyButton(recommendation)];
  return createCard(title, note, 4, createProperties(formatParams(recommendation.params)));
}

function createConfirmationTable({ study: { spec, recommendation }, confirmations, baseline_params: baselineParams }) {
  // The replica decodes all three from codes, so equal settings have equal text.
  const matchParams = (params, other) => formatJson([params], 0) === formatJson([other], 0);
  const describeRole = ({ params }) => {
    if (matchParams(params, recommendation?.params)) return createBadge("winner", "good");
    return matchParams(params, baselineParams) ? createBadge("baseline", "muted") : createBadge("candidate", "accent");
  };
  const columns = [
    { title: "Trial", render: (row) => String(row.trial) },
    { title: "Settings", render: describeRole },
    { title: "Score", isNumeric: true, render: (row) => (row.mean === null ? row.outcome : formatScore(row.mean, spec)) },
    { title: "Sites", isNumeric: true, render: (row) => String(row.cohort_size || "–") },
  ];
  return createTable(columns, confirmations);
}

function formatEstimate(value) {
  return [formatScore(value.estimate, UNIT_RANGE), createHtml("p", { class: "muted" }, ` (90%: ${formatInterval(value, UNIT_RANGE)})`)];
}

export function createConfirmationCard(analysis) {
  const { recommendation, result_summary: summary } = analysis.study;
  const metrics = Object.entries(recommendation?.metrics ?? {}).flatMap(([name, value]) => {
    const baseline = recommendation.baseline_metrics[name];
    const rows = [[name, formatEstimate(value)]];
    return baseline ? [...rows, [`${name}, baseline`, formatEstimate(baseline)]] : rows;
  });
  const missingSites = recommendation?.missing_sites ?? [];
  return createCard(
    "Confirmation",
    "",
    4,
    createHtml("p", { class: "summary" }, summary),
    missingSites.length ? createHtml("p", { class: "summary notice" }, `Missing sites: ${missingSites.join(", ")}`) : null,
    createProperties(metrics),
    metrics.length ? createHtml("p", { class: "footnote" }, "These intervals cover the privacy noise and missing sites, and with repeats the training seed.") : null,
    analysis.confirmations.length ? createConfirmationTable(analysis) : null,
  );
}
