// Keeps a refresh from interrupting the user.

import { getElement } from "./dom.js";

const TOOLTIP_HOLD_MILLISECONDS = 8000;

let inputTime = 0;
for (const type of ["pointermove", "pointerdown", "keydown"]) {
  addEventListener(type, (event) => (inputTime = event.timeStamp));
}

/** Whether replacing the content would interrupt a drag, a tooltip or a selection. */
export function isUserInteracting() {
  const hasTooltip = !getElement("tooltip").hidden && performance.now() - inputTime < TOOLTIP_HOLD_MILLISECONDS;
  return hasTooltip || !getSelection().isCollapsed || document.querySelector("#application :active") !== null;
}

const getFocusKey = (element) => element.getAttribute("href") ?? element.ariaLabel ?? element.textContent;

/** Call `replaceContent`, and pass the focus and the tables' scroll offsets on to the new elements. */
export function preserveViewState(container, replaceContent) {
  const focused = document.activeElement;
  const hasFocus = container.contains(focused);
  const offsets = [...container.querySelectorAll(".table")].map((table) => [table.scrollLeft, table.scrollTop]);
  // A fixed height keeps the page's scroll offset during a layout pass over partial content.
  document.body.style.minHeight = `${document.body.scrollHeight}px`;
  replaceContent();
  container.querySelectorAll(".table").forEach((table, index) => table.scrollTo(...(offsets[index] ?? [0, 0])));
  queueMicrotask(() => (document.body.style.minHeight = ""));
  if (!hasFocus) return;
  const candidates = [...container.querySelectorAll("a, button, [tabindex]")];
  candidates.find((element) => getFocusKey(element) === getFocusKey(focused))?.focus({ preventScroll: true });
}

/** Make the arrow keys call `step(1)` or `step(-1)` while `chart` has the focus. */
export function addArrowKeys(chart, step) {
  chart.setAttribute("tabindex", "0");
  chart.setAttribute("aria-description", "The arrow keys show the values.");
  chart.addEventListener("keydown", (event) => {
    const offset = { ArrowRight: 1, ArrowDown: 1, ArrowLeft: -1, ArrowUp: -1 }[event.key];
    if (!offset || event.altKey || event.metaKey) return;
    event.preventDefault();
    step(offset);
  });
}
