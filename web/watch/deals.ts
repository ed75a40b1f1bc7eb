import { createElement, getElement } from "../assets/dom.js";
import type { Cue } from "../player/index.js";

/** What the list shows, apart from the countdowns. */
let renderedContent = "";
let newestID: string | undefined;

function formatCountdown(remainingSeconds: number): string {
  const seconds = Math.ceil(remainingSeconds);
  const fields = [seconds / 3600, (seconds / 60) % 60, seconds % 60].map((value) => String(Math.floor(value)).padStart(2, "0"));
  return fields.join(":").replace(/^(00:)?0?/, "");
}

/** Lists the newest deal first. It rebuilds the list only when a deal changes, so that a screen reader announces each change once. */
export function renderDeals(runningCues: Cue[]): void {
  const [list, cues] = [getElement("deals"), [...runningCues].reverse()];
  if (newestID !== cues[0]?.id) [newestID, list.scrollLeft] = [cues[0]?.id, 0];
  const deals = cues.map(({ id, attributes, isSoldOut }) => ({ title: attributes.title ?? id, price: attributes.price ?? "", isSoldOut }));
  if (renderedContent !== JSON.stringify(deals)) {
    renderedContent = JSON.stringify(deals);
    list.replaceChildren(...deals.map(({ title, price, isSoldOut }) => createElement("li", isSoldOut ? "sold-out" : "",
      createElement("h2", "", title), createElement("p", "", price),
      Object.assign(createElement("span", ""), { role: isSoldOut ? null : "timer" }))));
  }
  list.querySelectorAll("span").forEach((countdown, index) => {
    const { isSoldOut, remainingSeconds, durationSeconds } = cues[index];
    const text = isSoldOut ? "Sold out" : formatCountdown(remainingSeconds);
    if (countdown.textContent === text) return;
    countdown.textContent = text;
    countdown.parentElement!.style.setProperty("--remaining", `${(100 * remainingSeconds) / durationSeconds}%`);
  });
}
