// The watch page: /watch/{channel}, with optional ?token= and ?location=.

import { getElement, setText } from "./dom.js";
import { Playback } from "./playback.js";

const defaultDealSeconds = 20;
const sampleIntervalMs = 250;
/** The chart is 240 samples wide and 60 units high, which are one minute and 4 s. */
const chart = { sampleCount: 240, height: 60, maxSeconds: 4 };

/** @type {Record<import("./playback.js").State, {label: string, notice?: string}>} */
const stateTexts = {
  connecting: { label: "Connecting", notice: "Connecting…" },
  live: { label: "Live" },
  buffering: { label: "Buffering" },
  paused: { label: "Paused" },
  offline: { label: "Offline", notice: "This channel is not live. Playback starts when it is." },
  refused: { label: "Refused", notice: "This channel needs a valid playback token." },
};

const channel = location.pathname.slice("/watch/".length);
const playback = new Playback(/** @type {HTMLVideoElement} */ (getElement("video")), buildPlaylistURL());
/** @type {number[]} */
const latencySamples = [];
/** The router's clock minus this device's, which may be minutes off. */
let clockOffsetMs = 0;
/** The newest cue that has started. It is kept after it has left the playlist. @type {import("./playback.js").Cue | undefined} */
let currentDeal;

function buildPlaylistURL() {
  const parameters = new URLSearchParams(location.search);
  const token = parameters.get("token");
  const viewerLocation = parameters.get("location");
  const prefix = token ? `/t/${encodeURIComponent(token)}` : "";
  const query = viewerLocation ? `?location=${encodeURIComponent(viewerLocation)}` : "";
  return `${prefix}/live/${channel}/index.m3u8${query}`;
}

/** Takes the offset from the fastest of a few exchanges, whose error is at most half of its round trip. */
async function measureClockOffset() {
  let minRoundTripMs = Infinity;
  for (let attempt = 0; attempt < 3; attempt++) {
    const sentAt = Date.now();
    const routerTime = Number(await (await fetch("/time")).text());
    const roundTripMs = Date.now() - sentAt;
    if (roundTripMs < minRoundTripMs && routerTime > 0) {
      minRoundTripMs = roundTripMs;
      clockOffsetMs = routerTime - (sentAt + roundTripMs / 2);
    }
  }
}

/** @returns {number | undefined} */
function getLatencySeconds() {
  const captureTime = playback.getCaptureTime();
  return captureTime && (Date.now() + clockOffsetMs - captureTime) / 1000;
}

/** @param {number | undefined} seconds */
function formatSeconds(seconds) {
  return seconds === undefined ? "–" : `${seconds.toFixed(1)} s`;
}

function renderStatistics() {
  const { label, notice } = stateTexts[playback.state];
  getElement("state").dataset.state = playback.state;
  setText("state", label);
  getElement("notice").hidden = !notice;
  setText("notice", notice ?? "");

  const latency = getLatencySeconds();
  setText("latency", formatSeconds(latency));
  setText("rung", playback.getRungName() ?? "–");
  setText("buffer", formatSeconds(notice ? undefined : playback.getBufferSeconds()));
  setText("stalls", String(playback.stallCount));
  setText("edge", notice ? "–" : playback.edgeHost);

  if (latency === undefined) return;
  if (latencySamples.push(latency) > chart.sampleCount) latencySamples.shift();
  const points = latencySamples.map((seconds, index) => [
    chart.sampleCount - latencySamples.length + index,
    Math.max(1, chart.height * (1 - seconds / chart.maxSeconds)),
  ]);
  getElement("latency-line").setAttribute("points", points.join(" "));
}

/** Runs for every frame. The countdown follows the picture, not the clock, so it opens on the frame of its cue. */
function renderDeal() {
  requestAnimationFrame(renderDeal);
  const captureTime = playback.getCaptureTime() ?? NaN;
  for (const cue of playback.cues) {
    if (cue.startTime <= captureTime && cue.startTime >= (currentDeal?.startTime ?? 0)) currentDeal = cue;
  }
  const durationSeconds = Number(currentDeal?.attributes.duration) || defaultDealSeconds;
  const remainingSeconds = durationSeconds - (captureTime - (currentDeal?.startTime ?? NaN)) / 1000;
  const deal = remainingSeconds > 0 ? currentDeal : undefined;
  const shownSeconds = Math.ceil(remainingSeconds);
  getElement("deal").classList.toggle("open", deal !== undefined);
  getElement("deal-progress").style.strokeDashoffset = String(deal ? 1 - remainingSeconds / durationSeconds : 1);
  setText("deal-countdown", deal ? `${Math.floor(shownSeconds / 60)}:${String(shownSeconds % 60).padStart(2, "0")}` : "–:––");
  setText("deal-title", deal ? (deal.attributes.title ?? deal.id) : "The next deal opens here, in sync with the video.");
  setText("deal-price", deal?.attributes.price ?? "");
}

document.title = `${channel} · Vaselka Live`;
setText("channel", channel);
renderStatistics();
setInterval(renderStatistics, sampleIntervalMs);
renderDeal();
measureClockOffset().catch((error) => console.warn("latency is measured against this device's clock:", error));

// For the browser's console, and for tests.
Object.assign(globalThis, { playback, getLatencySeconds });
