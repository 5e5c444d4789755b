// Components that several pages use.

import { createHtml, getElement } from "./dom.js";
import { preserveViewState } from "./interaction.js";

const NAME_TAIL_LENGTH = 8;
const segmenter = new Intl.Segmenter();

const STUDY_TONES = {
  running: "accent",
  paused: "warning",
  completed: "good",
  cancelled: "muted",
  budget_exhausted: "warning",
  insufficient_sites: "bad",
  failed: "bad",
};

export const buildStudyLink = (name) => `#/studies/${encodeURIComponent(name)}`;

export const createBadge = (text, tone) => createHtml("span", { class: "badge", "data-tone": tone }, text);

/** Return the text and the tone of a study's state, with its phase or what it waits for. */
export function describeState({ state, phase, wait_reason: waitReason }) {
  if (phase === "queued") return ["queued", "muted"];
  if (state === "running" && waitReason) return [`waiting for ${waitReason.replace("_", " ")}`, "warning"];
  return [(phase === "final_stage" ? phase : state).replace("_", " "), STUDY_TONES[state]];
}

export const createStateBadge = (study) => createBadge(...describeState(study));

export const REQUIRED_PROBABILITY = 0.9;

/** Return null for a recommendation that meets its constraints, or has none. */
export function describeInfeasibility(best) {
  const probability = best?.feasibility ?? 1;
  if (probability >= REQUIRED_PROBABILITY) return null;
  return probability < 0.5 ? "infeasible" : "may be infeasible";
}

/** `text` is the role of a recommendation that meets its constraints. */
export function createWinnerBadge(best, text) {
  const warning = describeInfeasibility(best);
  return warning ? createBadge(`closest, ${warning}`, "bad") : createBadge(text, "good");
}

export function createResultBadge(best) {
  const [text, warning] = [best.acceptance ? "provisional, accepted" : best.status, describeInfeasibility(best)];
  if (warning) return createBadge(`${warning}, ${text}`, "bad");
  if (best.status === "confirmed") return createBadge(best.status, "good");
  return createBadge(text, best.acceptance ? "accent" : "warning");
}

/** A notice has its commands between backticks. */
export const formatNotice = (text) =>
  text.split(/`(blindtune [^`]*|client\.\w+)`/).map((part, index) => (index % 2 ? createHtml("code", {}, part) : part));

export const createPlaceholder = (text) => createHtml("p", { class: "placeholder" }, text);

/** A name that is too long loses its middle, since similar names tend to differ at the end. */
export function createName(name) {
  const characters = [...segmenter.segment(name)].map(({ segment }) => segment);
  const head = createHtml("span", { class: "truncated" }, characters.slice(0, -NAME_TAIL_LENGTH).join(""));
  return createHtml("span", { class: "name", title: name }, head, characters.slice(-NAME_TAIL_LENGTH).join(""));
}

export function createPageHeader(title, badge, description) {
  return createHtml(
    "header",
    { class: "page-header" },
    createHtml("div", {}, createHtml("h1", {}, title), badge),
    createHtml("p", { class: "muted" }, description),
  );
}

export function createCard(title, note, columnSpan, ...children) {
  return createHtml(
    "section",
    { class: "card", "aria-label": title, style: { "--span": columnSpan } },
    createHtml("header", {}, createHtml("h2", {}, title), createHtml("p", {}, note)),
    children,
  );
}

/** `entries` holds [label, value, note] triples. */
export function createStatistics(entries) {
  const cards = entries.map(([label, ...values]) =>
    createHtml(
      "div",
      { class: "card" },
      createHtml("dt", {}, label),
      values.map((value) => createHtml("dd", {}, value)),
    ),
  );
  return createHtml("dl", { class: "statistics" }, cards);
}

export function createProperties(entries) {
  const rows = entries.map(([name, value]) => [createHtml("dt", {}, name), createHtml("dd", {}, value)]);
  return createHtml("dl", { class: "properties" }, rows);
}

/** `entries` holds [label, CSS color] pairs. */
export function createLegend(entries) {
  const items = entries.map(([label, color]) => createHtml("span", { style: { "--tone": color } }, label));
  return createHtml("span", { class: "legend" }, items);
}

export function createMeter(fraction, tone = "accent") {
  const percent = 100 * Math.min(fraction, 1);
  return createHtml(
    "div",
    { class: "meter", "data-tone": tone, role: "meter", "aria-valuenow": percent.toFixed(1) },
    createHtml("div", { style: { width: `${percent}%` } }),
  );
}

export function createProgressMeter(study) {
  return createMeter(study.progress, describeState(study)[1]);
}

export function showTooltip(event, title, entries) {
  const tooltip = getElement("tooltip");
  tooltip.replaceChildren(createHtml("h2", {}, title), createProperties(entries));
  tooltip.hidden = false;
  const { width, height } = tooltip.getBoundingClientRect();
  const fitsRight = event.clientX + width + 28 < innerWidth;
  tooltip.style.left = `${fitsRight ? event.clientX + 14 : Math.max(event.clientX - width - 14, 8)}px`;
  tooltip.style.top = `${Math.max(Math.min(event.clientY + 14, innerHeight - height - 8), 8)}px`;
}

/** Return the position at which a keyboard's tooltip for `element` appears. */
export function getTooltipAnchor(element) {
  const { right, top } = element.getBoundingClientRect();
  return { clientX: right, clientY: top };
}

export function hideTooltip() {
  getElement("tooltip").hidden = true;
}

/**
 * A column is {title, render(row), getKey(row)?, isNumeric?, isOptional?, isFlexible?}. One with `getKey`
 * is sortable, an optional one is hidden on a narrow screen, and flexible ones share the remaining width.
 * `order` ({title, sign}) is updated in place, so that the sort order survives a refresh.
 */
export function createTable(columns, rows, order = {}) {
  const getClass = (column) =>
    [column.isNumeric && "number", column.isOptional && "optional", column.isFlexible && "flexible"].filter(Boolean).join(" ");
  const sortColumn = columns.find((column) => column.getKey && column.title === order.title);
  const compareRows = (left, right) => {
    const [leftKey, rightKey] = [sortColumn.getKey(left), sortColumn.getKey(right)];
    if (typeof leftKey !== "string") return order.sign * (leftKey - rightKey);
    return order.sign * leftKey.localeCompare(rightKey, "en", { numeric: true });
  };
  const createHeaderCell = (column) => {
    const sortRows = () => {
      Object.assign(order, { title: column.title, sign: column === sortColumn ? -order.sign : 1 });
      preserveViewState(table.parentNode, () => table.replaceWith(createTable(columns, rows, order)));
    };
    const direction = order.sign > 0 ? "ascending" : "descending";
    return createHtml(
      "th",
      { class: getClass(column), "aria-sort": column === sortColumn ? direction : null },
      column.getKey ? createHtml("button", { onclick: sortRows }, column.title) : column.title,
    );
  };
  const createRow = (row) =>
    createHtml("tr", {}, columns.map((column) => createHtml("td", { class: getClass(column), "data-label": column.title }, column.render(row))));
  const table = createHtml(
    "div",
    { class: "table" },
    createHtml(
      "table",
      {},
      createHtml("thead", {}, createHtml("tr", {}, columns.map(createHeaderCell))),
      createHtml("tbody", {}, (sortColumn ? rows.toSorted(compareRows) : rows).map(createRow)),
    ),
  );
  return table;
}
