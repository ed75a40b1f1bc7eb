// The watch page.

import { getElement, setText } from "../assets/dom.js";
import { Player } from "../player/index.js";
import { renderDeals } from "./deals.js";
import { parseFeed } from "./feed.js";
import { describeStatus } from "./notices.js";

const minSwipePixels = 60;
const renderIntervalMs = 250;
/** A channel that takes longer to start after a swipe shows its thumbnail meanwhile. */
const thumbnailDelayMs = 150;

const video = getElement("video") as HTMLVideoElement;
const player = new Player(video);
const feed = parseFeed(new URL(location.href));
let thumbnailTimer: number | undefined;

function playChannel(): void {
  const [channel, next] = feed.channels.slice(feed.index);
  player.load(channel.playlistURL);
  player.prefetch(next?.playlistURL ?? "");
  document.title = `${channel.name} · Vaselka Live`;
  setText("channel", channel.name);
  getElement("next-button").hidden = !next;
  renderPage();
}

function changeChannel(step: number): void {
  const channel = feed.channels[feed.index + step];
  if (!channel) return;
  feed.index += step;
  video.removeAttribute("poster");
  playChannel();
  history.replaceState(null, "", channel.pageURL);
  clearTimeout(thumbnailTimer);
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
  const { label, notice = "" } = describeStatus(player.getStatus());
  getElement("state").dataset.label = label;
  setText("state", label);
  getElement("notice").hidden = !notice;
  setText("notice", notice);
  getElement("pause-button").setAttribute("aria-pressed", String(player.state === "paused"));
  getElement("sound-button").setAttribute("aria-pressed", String(!video.muted));
  renderDeals(player.getCues());
  if (!getElement("statistics").hidden) renderStatistics();
}

/** Fills the screen, unless that would crop over a third of the picture, as in the other orientation. */
function fitPicture(): void {
  const ratio = video.videoWidth / video.videoHeight / (innerWidth / innerHeight);
  if (ratio) video.classList.toggle("cropped", Math.min(ratio, 1 / ratio) > 2 / 3);
}

/** Runs for each presented frame, so that a deal opens on the frame of its cue. */
function handleFrame(): void {
  renderDeals(player.getCues());
  video.requestVideoFrameCallback?.(handleFrame);
}

function addControls(): void {
  const statistics = getElement("statistics");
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
  // It is undefined once a second finger has made the gesture something else, such as a zoom.
  let swipeStartY: number | undefined;
  addEventListener("pointerdown", ({ clientY, isPrimary }) => (swipeStartY = isPrimary ? clientY : undefined));
  addEventListener("pointerup", ({ clientY }) => {
    const distancePixels = (swipeStartY ?? clientY) - clientY;
    swipeStartY = undefined;
    if (Math.abs(distancePixels) > minSwipePixels) changeChannel(Math.sign(distancePixels));
  });
  addEventListener("keydown", ({ key }) => (key === "ArrowDown" || key === "ArrowUp") && changeChannel(key === "ArrowDown" ? 1 : -1));
}

function startPage(): void {
  playChannel();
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
