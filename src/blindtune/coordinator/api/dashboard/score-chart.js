// The recommendation's estimate and interval over time, above the last rung's releases.

import { computeScoreDomain, computeTimeTicks, createFrame, formatPath } from "./axes.js";
import { createPlaceholder, getTooltipAnchor, hideTooltip, showTooltip } from "./components.js";
import { createSvg } from "./dom.js";
import { formatDuration, formatInterval, formatScore } from "./format.js";
import { addArrowKeys } from "./interaction.js";

export function createScoreChart(study, analysis, currentTime, width) {
  const history = analysis.recommendations;
  if (!history.length) return createPlaceholder(study.result_summary);
  const { spec, created_time: startTime } = study;
  const latest = history.at(-1);
  const duration = Math.max((study.ended_time ?? currentTime) - startTime, latest.time - startTime, 1);
  const { chart, plot, scaleX, scaleY, getPointerX } = createFrame({
    label: "Best score over time",
    width,
    height: 232,
    xDomain: [0, duration],
    xTicks: computeTimeTicks(duration, width / 80).map((seconds) => [seconds, formatDuration(seconds)]),
    yDomain: computeScoreDomain(
      analysis.final_releases.map(([, mean]) => mean),
      spec,
      0.05,
      [latest.lower_bound, latest.upper_bound, ...history.map((entry) => entry.estimate)],
    ),
  });
  const getX = (time) => scaleX(time - startTime);
  // An interval that spans the score range says nothing, and would fill the chart.
  const [lowest, highest] = spec.score_range;
  const getValue = (entry, key) => entry[entry.lower_bound <= lowest && entry.upper_bound >= highest ? "estimate" : key];
  const listSteps = (key) =>
    history.flatMap((entry, index) => [
      [getX(entry.time), scaleY(getValue(entry, key))],
      [index + 1 < history.length ? getX(history[index + 1].time) : scaleX(duration), scaleY(getValue(entry, key))],
    ]);
  const points = analysis.final_releases.map(([time, mean]) => `${formatPath([[getX(time), scaleY(mean)]])}h0`);
  const band = [...listSteps("upper_bound"), ...listSteps("lower_bound").reverse()];
  const cursor = createSvg("line", { class: "cursor", y2: "100%", visibility: "hidden" });
  plot.append(
    createSvg("path", { class: "releases", d: points.join("") }),
    createSvg("path", { class: "interval", d: formatPath(band) }),
    createSvg("path", { class: "estimate", d: formatPath(listSteps("estimate")) }),
    cursor,
  );
  let cursorIndex = history.length;

  function showEntry(index, x, event) {
    cursorIndex = index;
    const entry = history[index];
    cursor.setAttribute("transform", `translate(${x})`);
    cursor.setAttribute("visibility", "visible");
    showTooltip(event ?? getTooltipAnchor(cursor), `Trial ${entry.original_trial}`, [
      ["Recommended after", formatDuration(entry.time - startTime)],
      ["Estimate", formatScore(entry.estimate, spec)],
      ["90% interval", formatInterval(entry, spec)],
    ]);
  }

  function hideEntry() {
    cursor.setAttribute("visibility", "hidden");
    hideTooltip();
  }

  function followPointer(event) {
    const x = getPointerX(event);
    showEntry(Math.max(history.findLastIndex((entry) => getX(entry.time) <= x), 0), x, event);
  }

  Object.assign(chart, { onpointermove: followPointer, onclick: followPointer, onpointerleave: hideEntry, onblur: hideEntry });
  addArrowKeys(chart, (offset) => {
    const index = Math.min(Math.max(cursorIndex + offset, 0), history.length - 1);
    showEntry(index, getX(history[index].time));
  });
  return chart;
}
