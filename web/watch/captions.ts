// The captions and their button. The page loads this module when a part first has captions.

import { createElement, getElement } from "../assets/dom.js";
import type { AppendedPart } from "../player/media-buffer.js";
import { CaptionTrack } from "./caption-track.js";

/** A browser reports no frames of a background tab. The captions then follow the element's time at this distance. */
const maxLagSeconds = "requestVideoFrameCallback" in HTMLVideoElement.prototype ? 1 : 0;
const storageKey = "vaselka-captions";

/** The captions lie above the footer and take no room, so that no control moves with them. The oldest ones are cut first. */
const style = `
footer { position: relative; }
#captions { position: absolute; inset: auto 0 calc(100% + 8px); z-index: -1; display: flex; flex-direction: column; align-items: center; justify-content: end; gap: 2px; }
#captions { max-height: 40vh; overflow: hidden; font-size: clamp(17px, 4vmin, 32px); text-align: center; pointer-events: none; }
#captions p { max-width: min(100%, 40em); padding: 2px 8px; border-radius: 6px; background: #000d; overflow-wrap: anywhere; white-space: pre-line; unicode-bidi: plaintext; }
header:has([data-label="Away"]) ~ footer #captions { display: none; }
#captions-button[aria-pressed="true"] { background: #fff; color: #000; }
`;

const button = `<button id="captions-button" aria-label="Captions" hidden>
  <svg viewBox="0 0 24 24"><path d="M2 5h20v14H2zM10.5 10a2.5 2.5 0 1 0 0 4M18 10a2.5 2.5 0 1 0 0 4"/></svg>
</button>`;

/** A browser may refuse its storage, as in a frame of another site. The choice then lasts until the page is closed. */
function useStorage<Result>(action: (storage: Storage) => Result): Result | undefined {
  try {
    return action(localStorage);
  } catch {
    return undefined;
  }
}

export class CaptionView {
  #track = new CaptionTrack();
  /** The video starts without sound, so captions are on until the viewer turns them off. */
  #isEnabled = useStorage((storage) => storage.getItem(storageKey)) !== "off";
  #texts: string[] = [];
  #renderedContent = "";

  constructor(video: HTMLVideoElement) {
    // The page's policy allows no further style element.
    const [sheet] = document.styleSheets;
    sheet.insertRule(`@media all {${style}}`, sheet.cssRules.length);
    getElement("deals").insertAdjacentHTML("beforebegin", `<div id="captions"></div>`);
    getElement("sound-button").insertAdjacentHTML("afterend", button);
    getElement("captions-button").onclick = () => {
      this.#isEnabled = !this.#isEnabled;
      useStorage((storage) => storage.setItem(storageKey, this.#isEnabled ? "on" : "off"));
      this.#render();
    };
    const observeNextFrame = () => video.requestVideoFrameCallback?.((_, { mediaTime }) => {
      if (video.readyState > video.HAVE_NOTHING) this.#advanceTo(mediaTime);
      observeNextFrame();
    });
    observeNextFrame();
    video.addEventListener("timeupdate", () => video.seeking || this.#advanceTo(video.currentTime - maxLagSeconds));
    video.addEventListener("emptied", () => video.src || this.#clear());
  }

  addPart(part: AppendedPart): void {
    if (part.startsSource) this.#clear();
    this.#track.addPart(part);
  }

  #clear(): void {
    [this.#track, this.#texts] = [new CaptionTrack(), []];
    this.#render();
  }

  #advanceTo(time: number): void {
    this.#texts = this.#track.advanceTo(time);
    this.#render();
  }

  #render(): void {
    const content = JSON.stringify([this.#texts, this.#isEnabled, this.#track.hasCaptions]);
    if (content === this.#renderedContent) return;
    this.#renderedContent = content;
    getElement("captions-button").hidden = !this.#track.hasCaptions;
    getElement("captions-button").setAttribute("aria-pressed", String(this.#isEnabled));
    getElement("captions").replaceChildren(...(this.#isEnabled ? this.#texts : []).map((text) => createElement("p", "", text)));
  }
}
