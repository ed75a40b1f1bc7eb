// The watch page.

import { getElement, setText } from "../assets/dom.js";
import { PlayerBase } from "../player/player.js";
import { detectCaptions } from "./caption-detection.js";
import type * as CaptionsModule from "./captions.js";
import { renderDeals } from "./deals.js";
import { parseFeed, replaceToken } from "./feed.js";
import { describeStatus } from "./notices.js";
import type * as TimelineModule from "./timeline.js";

const minSwipePixels = 60;
const renderIntervalMs = 250;
/** A channel that takes longer to start after a swipe shows its thumbnail meanwhile. An earlier request would delay the picture. */
const thumbnailDelayMs = 800;

const video = getElement("video") as HTMLVideoElement;
const player = new (class extends PlayerBase {
  importReplay = importTimeline;

  override setToken(token: string): void {
    super.setToken(token);
    replaceToken(feed.channels[feed.index], token);
  }
})(video);
const pageURL = new URL(location.href);
/** A link to a moment of a recording applies to one channel, so the feed's URLs must not inherit it. */
const [linkedDate, linkedBroadcast] = ["date", "broadcast"].map((name) => {
  const value = pageURL.searchParams.get(name) ?? undefined;
  pageURL.searchParams.delete(name);
  return value;
});
const feed = parseFeed(pageURL);
const hasArchive = !getElement("timeline").hidden;
let thumbnailTimer: number | undefined;
let timeline: TimelineModule.Timeline | undefined;

/** These modules are not part of the page, so that a live viewer's first load stays small. */
function formatModulePath(name: "timeline" | "captions"): string {
  return location.pathname.replace(/watch\/[^/]*\/?$/, `player/${name}.js`);
}

function importTimeline(): Promise<typeof TimelineModule> {
  return import(formatModulePath("timeline"));
}

/** The query makes a repetition a new request, because a browser remembers a failed import. */
async function loadCaptions(failureCount: number): Promise<CaptionsModule.CaptionView> {
  const { CaptionView }: typeof CaptionsModule = await import(formatModulePath("captions") + (failureCount ? `?${failureCount}` : ""));
  return new CaptionView(video);
}

/** Runs action with the seek bar. A failed import leaves the live picture as it is. */
function useTimeline(action: (timeline: TimelineModule.Timeline) => unknown): void {
  if (hasArchive) importTimeline().then(({ Timeline }) => action((timeline ??= new Timeline(player))), () => {});
}

function playChannel(): void {
  const [channel, next] = feed.channels.slice(feed.index);
  player.load(channel.playlistURL);
  timeline?.clear();
  player.prefetch(next?.playlistURL ?? "");
  document.title = `${channel.name} · Vaselka Live`;
  setText("channel", channel.name);
  getElement("next-button").hidden = !next;
  renderPage();
}

function removeThumbnail(): void {
  clearTimeout(thumbnailTimer);
  video.removeAttribute("poster");
}

function changeChannel(step: number): void {
  const channel = feed.channels[feed.index + step];
  if (!channel) return;
  feed.index += step;
  removeThumbnail();
  playChannel();
  history.replaceState(null, "", channel.pageURL);
  thumbnailTimer = setTimeout(() => video.src || (video.poster = channel.thumbnailURL), thumbnailDelayMs);
}

function renderStatistics(): void {
  const status = player.getStatus();
  setText("latency-label", status.isLatencyEstimated ? "Latency (estimated)" : "Latency");
  setText("latency", status.latencySeconds ? `${status.latencySeconds.toFixed(1)} s` : "–");
  setText("rung", status.rungName ?? "–");
  setText("buffer", `${status.bufferSeconds.toFixed(1)} s`);
  setText("stalls", String(status.stallCount));
  setText("edge", status.edge ? new URL(status.edge).host : "–");
}

function renderPage(): void {
  const { label, notice: stateNotice = "" } = describeStatus(player.getStatus());
  const notice = `${timeline?.notice ?? ""} ${stateNotice}`.trim();
  // A thumbnail must not outlast its show, or the access to it.
  if (/^(ended|offline|missing|refused)$/.test(player.state)) removeThumbnail();
  getElement("state").dataset.label = label;
  setText("state", label);
  getElement("notice").hidden = !notice;
  setText("notice", notice);
  getElement("pause-button").setAttribute("aria-pressed", String(player.state === "paused"));
  getElement("sound-button").setAttribute("aria-pressed", String(!video.muted));
  renderDeals(player.getCues(), player.getPastCues());
  if (timeline) timeline.render();
  else if (/^(replay|ended|offline|missing|refused)$/.test(player.state)) useTimeline((timeline) => timeline.render());
  if (!getElement("statistics").hidden) renderStatistics();
}

/** Fills the screen, unless that would crop over a third of the picture, as in the other orientation. */
function fitPicture(): void {
  const ratio = video.videoWidth / video.videoHeight / (innerWidth / innerHeight);
  if (ratio) video.classList.toggle("cropped", Math.min(ratio, 1 / ratio) > 2 / 3);
}

/** Runs for each presented frame, so that a deal opens on the frame of its cue. */
function handleFrame(): void {
  // This still precedes the frame's display, and follows the callbacks by which the player learns of the frame.
  requestAnimationFrame(() => renderDeals(player.getCues(), player.getPastCues()));
  video.requestVideoFrameCallback?.(handleFrame);
}

function addControls(): void {
  const [statistics, seekBar] = [getElement("statistics"), getElement("seek-bar")];
  // A swipe has no click, and so causes no request for a recording.
  const refreshTimeline = () => useTimeline((timeline) => timeline.refresh());
  for (const type of ["click", "focusin", "mousemove"]) addEventListener(type, refreshTimeline);
  seekBar.onpointerdown = refreshTimeline;
  seekBar.onchange = () => useTimeline((timeline) => timeline.seekToValue());
  getElement("pause-button").onclick = () => player.setPaused(player.state !== "paused");
  getElement("sound-button").onclick = () => (video.muted = !video.muted);
  getElement("next-button").onclick = () => changeChannel(1);
  getElement("fullscreen-button").hidden = !document.fullscreenEnabled;
  // The whole page goes to full screen, because the video alone would hide the deals.
  getElement("fullscreen-button").onclick = () => (document.fullscreenElement ? document.exitFullscreen() : document.documentElement.requestFullscreen());
  getElement("statistics-button").onclick = () => {
    statistics.hidden = !statistics.hidden;
    getElement("statistics-button").setAttribute("aria-pressed", String(!statistics.hidden));
    renderStatistics();
  };
  const isZoomed = () => (visualViewport?.scale ?? 1) > 1.01;
  // It is undefined once a second finger has made the gesture something else, such as a zoom.
  let swipeStartY: number | undefined;
  addEventListener("pointerdown", ({ clientY, isPrimary, target }) => (swipeStartY = isPrimary && target !== seekBar && !isZoomed() ? clientY : undefined));
  addEventListener("pointerup", ({ clientY }) => {
    const distancePixels = (swipeStartY ?? clientY) - clientY;
    swipeStartY = undefined;
    if (Math.abs(distancePixels) > minSwipePixels) changeChannel(Math.sign(distancePixels));
  });
  addEventListener("keydown", ({ key, target }) => target !== seekBar && (key === "ArrowDown" || key === "ArrowUp") && changeChannel(key === "ArrowDown" ? 1 : -1));
}

function startPage(): void {
  detectCaptions(video, loadCaptions);
  playChannel();
  if (linkedDate || linkedBroadcast) useTimeline((timeline) => timeline.followLink(linkedDate, linkedBroadcast));
  addControls();
  handleFrame();
  player.addEventListener("statechange", renderPage);
  video.addEventListener("volumechange", renderPage);
  for (const target of [video, window]) target.addEventListener("resize", fitPicture);
  setInterval(renderPage, renderIntervalMs);
}

if (feed.channels[feed.index].name) startPage();
else Object.assign(getElement("notice"), { hidden: false, textContent: "This link names no channel. Check the link." });
document.body.classList.add("loaded");

// For the browser's console, and for tests.
Object.assign(globalThis, { playback: player });
