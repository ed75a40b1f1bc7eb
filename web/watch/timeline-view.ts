// The elements and styles that only a replay needs, which are therefore not in the page.

import { getElement } from "../assets/dom.js";

const style = `
#deals li.past { background: var(--surface); box-shadow: inset 0 0 0 1px #fff4; }
#deals li.past p { color: #ccd2df; font-size: 15px; font-weight: 400; }
#deals small { padding: 2px 8px; border-radius: 6px; background: #fff3; font-size: 12px; font-weight: 700; }
#replay-controls { display: flex; align-items: center; gap: 8px; padding-top: 12px; }
#position { flex: 1; font-size: 13px; text-shadow: 0 1px 4px #000; }
#live-button, #replay-button { padding-inline: 16px; background: #fff; color: #000; font-weight: 600; }
#replay-button { align-self: center; }
[aria-disabled="true"] svg { opacity: 0.35; }
#markers i { position: absolute; left: calc(100% * var(--offset) / var(--duration)); width: 4px; height: 12px; margin: -4px -2px; border-radius: 2px; background: #ffc53d; box-shadow: 0 0 2px #000; }
#preview { position: absolute; bottom: 40px; left: clamp(0px, 100% * var(--position) - 68px, 100% - 136px); width: 136px; padding: 4px; border-radius: 12px; background: #14161c; }
#preview { box-shadow: 0 0 0 1px #fff4; font-size: 13px; text-align: center; pointer-events: none; }
#preview img { display: block; width: 100%; max-height: 35vh; margin-bottom: 4px; border-radius: 8px; object-fit: contain; }
#preview p { overflow: hidden; color: #ffc53d; text-overflow: ellipsis; white-space: nowrap; }
`;

const controls = `
<div id="replay-controls" hidden>
  <button id="previous-deal-button" aria-label="Previous deal"><svg viewBox="0 0 24 24"><path d="M6 6v12M18 6l-8 6 8 6z"/></svg></button>
  <button id="next-deal-button" aria-label="Next deal"><svg viewBox="0 0 24 24"><path d="M18 6v12M6 6l8 6-8 6z"/></svg></button>
  <span id="position"></span>
  <button id="live-button">Back to live</button>
</div>
`;
const preview = `<div id="preview" aria-hidden="true" hidden><img id="preview-image" alt="" hidden><b id="preview-time"></b><p id="preview-title"></p></div>`;
const replayButton = `<button id="replay-button" hidden><svg viewBox="0 0 24 24"><path d="M5 12a7 7 0 1 0 3-5.7L5 9M5 4v5h5"/></svg>Watch the replay</button>`;

export function addReplayElements(): void {
  // The page's policy allows no further style element.
  const [sheet] = document.styleSheets;
  sheet.insertRule(`@media all {${style}}`, sheet.cssRules.length);
  getElement("timeline").insertAdjacentHTML("afterbegin", controls);
  getElement("timeline").insertAdjacentHTML("beforeend", preview);
  getElement("notice").insertAdjacentHTML("afterend", replayButton);
  getElement("seek-bar").setAttribute("aria-description", "Page Up and Page Down move between deals");
}
