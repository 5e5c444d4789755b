// The campaign's totals and the table of studies.

import {
  buildStudyLink,
  createCard,
  createName,
  createPageHeader,
  createPlaceholder,
  createProgressMeter,
  createResultBadge,
  createStateBadge,
  createStatistics,
  createTable,
  describeInfeasibility,
  describeState,
} from "./components.js";
import { createHtml } from "./dom.js";
import { formatBestScore, formatCount, formatDuration, formatInterval, formatPercent, getRunningSeconds } from "./format.js";

const RATE_WINDOW_SECONDS = 10;
// It outlasts a visit to another page.
const order = {};

function listColumns(currentTime) {
  return [
    {
      title: "Study",
      isFlexible: true,
      getKey: (study) => study.name,
      render: (study) => createHtml("a", { href: buildStudyLink(study.name) }, createName(study.name)),
    },
    { title: "State", getKey: (study) => describeState(study)[0], render: createStateBadge },
    {
      title: "Trainer",
      isOptional: true,
      isFlexible: true,
      getKey: (study) => study.spec.trainer,
      render: (study) => createName(study.spec.trainer),
    },
    {
      title: "Progress",
      getKey: (study) => study.progress,
      render: (study) => [formatPercent(study.progress), createProgressMeter(study)],
    },
    {
      title: "Trials",
      isNumeric: true,
      isOptional: true,
      getKey: (study) => study.spec.trial_count,
      render: (study) => `${formatCount(study.finished_trial_count)} / ${formatCount(study.spec.trial_count)}`,
    },
    {
      title: "Open",
      isNumeric: true,
      isOptional: true,
      getKey: (study) => study.open_trial_count,
      render: (study) => formatCount(study.open_trial_count),
    },
    {
      title: "Best score, 90% interval",
      isNumeric: true,
      getKey: ({ recommendation: best }) => (best && !describeInfeasibility(best) ? best.estimate : -Number.MAX_VALUE),
      render: (study) => [
        formatBestScore(study),
        study.recommendation && createHtml("p", { class: "muted" }, formatInterval(study.recommendation, study.spec)),
        study.recommendation && createResultBadge(study.recommendation),
      ],
    },
    {
      title: "Duration",
      isNumeric: true,
      isOptional: true,
      getKey: (study) => getRunningSeconds(study, currentTime),
      render: (study) => formatDuration(getRunningSeconds(study, currentTime)),
    },
    {
      title: "Time left",
      isNumeric: true,
      getKey: (study) => study.expected_end_time ?? Number.MAX_VALUE,
      render: ({ expected_end_time: time }) => (time === null ? "–" : time < currentTime + 1 ? "soon" : formatDuration(time - currentTime)),
    },
  ];
}

export function createOverviewPage() {
  let samples = [];
  return {
    title: "Studies",
    paths: [],
    render(container, { status, studies }) {
      samples = [...samples.filter((sample) => sample.time > status.time - RATE_WINDOW_SECONDS), status];
      const seconds = status.time - samples[0].time;
      const decisionCount = status.closed_evaluation_count - samples[0].closed_evaluation_count;
      container.replaceChildren(
        createPageHeader("Studies", null, status.consortium),
        createStatistics([
          ["Unfinished studies", formatCount(status.unfinished_study_count), `of ${formatCount(status.study_count)}`],
          ["Open evaluations", formatCount(status.open_evaluation_count), `${formatCount(status.waiting_trial_count)} trials waiting`],
          ["Busy slots", formatPercent(status.slot_utilization), "mean over the sites"],
          [
            "Decisions per second",
            seconds > 0 ? formatCount(Number((decisionCount / seconds).toPrecision(3))) : "–",
            `${formatCount(status.closed_evaluation_count)} in total`,
          ],
          ["Releases", formatCount(status.release_count), `${formatCount(status.fallback_release_count)} with a split group`],
          [
            "Connected sites",
            `${status.connected_site_count} / ${status.site_count}`,
            `a release needs ${status.minimum_cohort_size}`,
          ],
        ]),
        createCard(
          "All studies",
          "↑ higher is better · ↓ lower is better",
          12,
          studies.length
            ? createTable(listColumns(status.time), studies, order)
            : createPlaceholder(["No study yet. Create one with ", createHtml("code", {}, "blindtune study create"), "."]),
        ),
      );
    },
  };
}
