// Plays a live channel in each way that this device offers, and reports what played and how late.

import type * as playerModule from "../player/index.js";
import { type Client, observeClient, startNativeClient } from "./trial.js";

const defaultSeconds = 20;
const clockSampleCount = 5;

const getElement = (id: string) => document.getElementById(id)!;
const [status, report, startButton, copyButton] = ["status", "report", "start-button", "copy-button"].map(getElement);
const query = new URLSearchParams(location.search);
const [, pathPrefix, pathName] = /^(.*)\/self-test\/([^/]*)/.exec(location.pathname)!;
const channel = pathName.toLowerCase();
const token = query.get("token");
const indexURL = `${location.origin}${pathPrefix}${token ? `/t/${encodeURIComponent(token)}` : ""}/live/${channel}/index.m3u8`;
const seconds = Math.min(Math.max(Number(query.get("seconds")) || defaultSeconds, 1), 600);

/** Returns the router's clock minus the device's, from the exchange with the shortest round trip. */
async function measureClockOffset(): Promise<number> {
  let best = { roundTripMs: Infinity, offsetMs: 0 };
  for (let count = 0; count < clockSampleCount; count++) {
    const requestDate = Date.now();
    const routerDate = Number(await (await fetch(`${pathPrefix}/time`, { cache: "no-store" })).text());
    const roundTripMs = Date.now() - requestDate;
    if (roundTripMs < best.roundTripMs) best = { roundTripMs, offsetMs: routerDate - requestDate - roundTripMs / 2 };
  }
  return best.offsetMs;
}

function addLines(...lines: string[]): void {
  report.textContent += `${lines.join("\n")}\n`;
  report.hidden = false;
}

async function runTrials(): Promise<void> {
  const response = await fetch(indexURL, { cache: "no-store" });
  const playlist = await response.text();
  if (!response.ok) throw new Error(playlist.trim());
  const { Player }: typeof playerModule = await import(`${pathPrefix}/player/player.js`);
  const clockOffsetMs = await measureClockOffset();
  // An origin has no token, so the report can be shared.
  const origins = new Set(playlist.match(/^https?:\/\/[^/]+/gm));
  addLines(navigator.userAgent, `servers: ${[...origins].join(", ")}`, `codecs: ${[...new Set(playlist.match(/avc1[^"]*/g))].join("; ")}`);
  const hasNativeClient = Boolean(document.createElement("video").canPlayType("application/vnd.apple.mpegurl"));
  const trials: [name: string, isOffered: boolean, start: (video: HTMLVideoElement) => Client][] = [
    ["The browser's HLS client", hasNativeClient, (video) => startNativeClient(video, indexURL)],
    ["The browser's HLS client, with hold=long", hasNativeClient, (video) => startNativeClient(video, `${indexURL}?hold=long`)],
    ["Vaselka's player", true, (video) => {
      const player = new Player(video);
      player.load(indexURL);
      return { getCaptureDate: () => player.getStatus().captureDate, getErrorMessage: () => player.getStatus().errorMessage, stop: () => player.destroy() };
    }],
  ];
  for (const [name, isOffered, start] of trials) {
    status.textContent = `Testing: ${name}`;
    const video = Object.assign(document.createElement("video"), { muted: true, playsInline: true, autoplay: true });
    getElement("stage").replaceChildren(video);
    const lines = isOffered ? await observeClient(video, start(video), 1000 * seconds, clockOffsetMs) : ["not offered by this browser"];
    addLines("", name, ...lines.map((line) => `  ${line}`));
  }
}

getElement("title").textContent = `Self-test: ${channel}`;
status.textContent = `This plays the channel in three ways, for ${seconds} s each. Keep the page on the screen.`;
copyButton.onclick = () => navigator.clipboard.writeText(report.textContent ?? "");
startButton.onclick = async () => {
  [report.textContent, startButton.hidden, copyButton.hidden] = ["", true, true];
  status.textContent = await runTrials().then(() => "Finished.", (error: Error) => `The test cannot run: ${error.message}`);
  getElement("stage").replaceChildren();
  // Only a page with TLS has a clipboard.
  [startButton.hidden, copyButton.hidden] = [false, !report.textContent || !navigator.clipboard];
};
