// The sites that failed or declined a study.

import { createBadge, createCard, createTable } from "./components.js";
import { createHtml } from "./dom.js";
import { formatCount, formatParams, formatQuantity, joinNames } from "./format.js";

export const LISTED_FAILURE_COUNT = 10;

const createWrapped = (text) => createHtml("p", { class: "wrapped" }, text);
const createCauseBadge = ({ cause }) => createBadge(cause.replace("_", " "), "bad");
const formatSiteCounts = (counts) => joinNames(Object.entries(counts).map(([name, count]) => (count > 1 ? `${name} (${formatCount(count)})` : name)));

const CAUSE_COLUMNS = [
  { title: "Cause", render: createCauseBadge },
  { title: "Sites", render: (item) => createWrapped(formatSiteCounts(item.site_counts)) },
  { title: "Meaning", isOptional: true, render: (item) => createWrapped(item.description) },
];

const EVALUATION_COLUMNS = [
  { title: "Trial", render: (item) => String(item.trial) },
  { title: "Epochs", isOptional: true, render: (item) => String(item.epochs) },
  { title: "Cause", isOptional: true, render: createCauseBadge },
  { title: "Sites", render: (item) => createWrapped(joinNames(item.sites)) },
  { title: "Settings", render: (item) => createWrapped(formatParams(item.params).map((pair) => pair.join(" = ")).join(", ")) },
];

function createTraceback({ site, trial, epochs, text }) {
  const heading = `Shared by ${site}: trial ${trial}, ${formatQuantity(epochs, "epoch")}`;
  return [createHtml("p", { class: "footnote" }, heading), createHtml("pre", {}, text)];
}

/** Return no card for a study without failures. */
export function listFailureCards({ causes, evaluations, evaluation_count: count, tracebacks }) {
  const note = `the latest ${evaluations.length} of ${formatCount(count)}`;
  return [
    causes.length && createCard("Failures", "by cause", 12, createTable(CAUSE_COLUMNS, causes)),
    evaluations.length && createCard("Failed evaluations", note, 12, createTable(EVALUATION_COLUMNS, evaluations)),
    tracebacks.length && createCard("Tracebacks", "approved by the sites", 12, tracebacks.map(createTraceback)),
  ].filter(Boolean);
}
