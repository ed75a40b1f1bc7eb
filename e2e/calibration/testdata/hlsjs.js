// Plays several streams with hls.js, and records what each one displays.

/** @typedef {{time: number, captureTime: number, bitrate: number}} Sample Times are in Unix milliseconds. */

const sampleIntervalMs = 200;

/** One list per player, from its first frame on. @type {Sample[][]} */
const recordings = [];

/**
 * @param {string} url A multivariant playlist.
 * @param {number} joinTime In Unix milliseconds.
 * @param {object} settings Overrides the defaults of hls.js.
 */
function addPlayer(url, joinTime, settings) {
  /** @type {Sample[]} */
  const samples = [];
  recordings.push(samples);
  setTimeout(() => {
    const video = document.body.appendChild(document.createElement("video"));
    Object.assign(video, { muted: true, autoplay: true, width: 64 });
    const hls = new /** @type {any} */ (globalThis).Hls(settings);
    hls.attachMedia(video);
    hls.loadSource(url);
    const addSample = () => {
      const captureTime = hls.playingDate?.getTime();
      const bitrate = hls.levels[hls.currentLevel]?.averageBitrate;
      if (captureTime && bitrate && video.played.length > 0) samples.push({ time: Date.now(), captureTime, bitrate });
    };
    setInterval(addSample, sampleIntervalMs);
  }, joinTime - Date.now());
}
