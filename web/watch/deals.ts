import { createElement, getElement } from "../assets/dom.js";
import type { Cue, PastCue } from "../player/index.js";
import { formatSeconds } from "./time.js";

/** What the list shows, apart from the countdowns. */
let renderedContent = "";
let newestID: string | undefined;

/** Lists the newest deal first. It rebuilds the list only when a deal changes, so that a screen reader announces each change once. */
export function renderDeals(runningCues: Cue[], pastCues: PastCue[]): void {
  const [list, cues] = [getElement("deals"), [...runningCues].reverse()];
  const shownCues = [...cues, ...[...pastCues].reverse()];
  if (newestID !== shownCues[0]?.id) [newestID, list.scrollLeft] = [shownCues[0]?.id, 0];
  const deals = shownCues.map(({ id, attributes: { title = id, price = "" }, isSoldOut }, index) => ({ title, price, isSoldOut, isPast: index >= cues.length }));
  if (renderedContent !== JSON.stringify(deals)) {
    renderedContent = JSON.stringify(deals);
    list.replaceChildren(...deals.map(({ title, price, isSoldOut, isPast }) => createElement("li", `${isSoldOut ? "sold-out" : ""}${isPast ? " past" : ""}`,
      createElement("h2", "", title), createElement("p", "", isPast && price ? `Was ${price}` : price),
      isPast ? createElement("small", "", isSoldOut ? "Past deal, sold out" : "Past deal") : Object.assign(createElement("span", ""), { role: isSoldOut ? null : "timer" }))));
    for (const deal of list.querySelectorAll("li")) deal.tabIndex = 0;
  }
  list.querySelectorAll("span").forEach((countdown, index) => {
    const { isSoldOut, remainingSeconds, durationSeconds } = cues[index];
    const text = isSoldOut ? "Sold out" : formatSeconds(Math.ceil(remainingSeconds));
    if (countdown.textContent === text) return;
    countdown.textContent = text;
    countdown.parentElement!.style.setProperty("--remaining", `${(100 * remainingSeconds) / durationSeconds}%`);
  });
}
