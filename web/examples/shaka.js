// Shaka Player, tuned for deal reach (journal/stock-player-tuning.md).

const retryDelayMs = 500;
/** The mean time between attempts after a takedown, which can be lifted. */
const refusedRetryMs = 10000;
const maxLagSeconds = 1;
const retryParameters = { maxAttempts: 20, baseDelay: 100, backoffFactor: 1.1 };
const url = new URLSearchParams(location.search).get("src");
const player = new /** @type {any} */ (globalThis).shaka.Player();
player.configure(player.getConfigurationForLowLatency());
player.configurationForLowLatency({});
player.configure({
  manifest: { retryParameters, defaultPresentationDelay: 1.5 },
  streaming: {
    // It counts the time for which an edge holds a request as download time, and so stays on the lowest rungs.
    lowLatencyMode: true,
    retryParameters,
    liveSync: { enabled: true, targetLatency: 0.2, targetLatencyTolerance: 0.2, maxPlaybackRate: 1.2, minPlaybackRate: 0.95 },
  },
  abr: {
    defaultBandwidthEstimate: 400e3,
    useNetworkInformation: false,
    switchInterval: 2,
    advanced: { minBytes: 2e3, minTotalBytes: 20e3 },
  },
});

/** Loads the stream afresh until that succeeds. */
function loadStream() {
  player.load(url).catch(() => setTimeout(loadStream, retryDelayMs));
}

let isWaiting = false;

/** Removes the picture, and loads the stream again until it is live. A suspension ends the broadcast, which must not be replayed. */
async function waitForLiveStream() {
  isWaiting = true;
  do {
    await player.unload();
    await new Promise((resolve) => setTimeout(resolve, refusedRetryMs * (0.5 + Math.random())));
  } while (!await player.load(url).then(() => player.isLive(), () => false));
  isWaiting = false;
}

// After a takedown, Shaka Player would keep its picture. A 403 without a reason may be one edge's fault.
player.addEventListener("downloadfailed", (/** @type {any} */ { httpResponseCode, error }) => {
  if (httpResponseCode === 403 && error.data[3]?.["vaselka-reason"] && player.isFullyLoaded() && !isWaiting) void waitForLiveStream();
});

const video = /** @type {HTMLVideoElement} */ (document.getElementById("video"));
// Shaka Player only speeds up after a stall, so the page seeks.
video.addEventListener("timeupdate", () => {
  if (!video.seeking && player.seekRange().end - video.currentTime > maxLagSeconds) player.goToLive();
});
Object.assign(globalThis, { player }); // For the console and for tests.
await player.attach(video);
loadStream();

export {};
