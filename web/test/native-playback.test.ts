import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { NativePlayback } from "../player/native-playback.js";

const routerURL = "https://router/live/shop/index.m3u8";
const rungURL = "https://edge/live/shop/240p.m3u8";
const multivariant = `#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=300000,CODECS="avc1.42c015"\n${rungURL}\n`;
const partAttributes: Record<string, string> = { keyframe: ",INDEPENDENT=YES", dependent: "", gap: ",GAP=YES" };

function renderPlaylist(segmentStarts: string[]): string {
  return [
    "#EXTM3U", "#EXT-X-TARGETDURATION:1", "#EXT-X-PART-INF:PART-TARGET=0.2", '#EXT-X-MAP:URI="init.mp4"',
    ...segmentStarts.map((start) => `#EXT-X-PART:DURATION=0.2,URI="part.m4s"${partAttributes[start]}\n#EXTINF:0.2,\nsegment.m4s`), "",
  ].join("\n");
}

for (const [segmentStarts, isWebKit, expectedSource, extraVariant = ""] of [
  ["gap keyframe keyframe keyframe", false, routerURL],
  ["keyframe dependent dependent", false, rungURL],
  ["keyframe dependent keyframe", false, routerURL, `#EXT-X-STREAM-INF:BANDWIDTH=700000\n${rungURL.replace("240p", "360p")}\n`],
  ["keyframe dependent dependent keyframe", false, ""],
  ["keyframe keyframe gap", false, ""],
  ["gap keyframe keyframe", false, ""],
  ["dependent gap keyframe", true, routerURL],
] as const) {
  test(`${isWebKit ? "WebKit" : "Chromium"}'s own client gets the source "${expectedSource}" for the segments ${segmentStarts}`, async (context) => {
    const video = { src: "", currentTime: 0, seekable: { length: 0 }, getStartDate: isWebKit ? () => new Date(0) : undefined };
    const fetchPlaylist = async (url: string) =>
      ({ ok: true, url, headers: new Map(), text: async () => (url === routerURL ? multivariant + extraVariant : renderPlaylist(segmentStarts.split(" "))) }) as unknown as Response;
    const fetchInitSection = context.mock.method(globalThis, "fetch", async () => ({ ok: true, arrayBuffer: async () => new ArrayBuffer(0) }));
    const playback = new NativePlayback(video as unknown as HTMLVideoElement, { fetchPlaylist, applyToken: String, getCredentials: () => "same-origin" as const, handleDelivery() {} });
    playback.load(routerURL);
    playback.update();
    await setImmediate();
    assert.equal(fetchInitSection.mock.callCount(), 1);
    assert.equal(video.src, expectedSource);
  });
}

test("a start that can have missed its keyframe is repeated twice before its error counts", async (context) => {
  let [timeMs, startCount] = [0, 0];
  const video = {
    currentTime: 0, seekable: { length: 0 }, error: null as Error | null,
    set src(_: string) { [this.error, startCount] = [null, startCount + 1]; },
  };
  const fetchPlaylist = async (url: string) =>
    ({ ok: true, url, headers: new Map(), text: async () => (url === routerURL ? multivariant : renderPlaylist(["keyframe", "dependent", "dependent"])) }) as unknown as Response;
  context.mock.method(globalThis, "fetch", async () => ({ ok: true, arrayBuffer: async () => new ArrayBuffer(0) }));
  context.mock.method(performance, "now", () => timeMs);
  const playback = new NativePlayback(video as unknown as HTMLVideoElement, { fetchPlaylist, applyToken: String, getCredentials: () => "same-origin" as const, handleDelivery() {} });
  playback.load(routerURL);
  for (; timeMs < 5000 && !playback.getStatus().error; timeMs += 500) {
    playback.update();
    await setImmediate();
    video.error = new Error("DEMUXER_ERROR_COULD_NOT_PARSE");
  }
  assert.deepEqual([startCount, playback.getStatus().error], [3, video.error]);
});

test("the live date includes the delay from the writer to the edge", async (context) => {
  context.mock.method(performance, "now", () => 0);
  const getLiveDate = async (serverTiming: string) => {
    const fetchPlaylist = async (url: string) => ({
      ok: true, url, headers: new Map([["Server-Timing", serverTiming]]), text: async () => (url === routerURL ? multivariant : renderPlaylist(["keyframe"])),
    }) as unknown as Response;
    const playback = new NativePlayback({ currentTime: 0, seekable: { length: 0 } } as HTMLVideoElement, { fetchPlaylist, applyToken: String, getCredentials: () => "same-origin" as const, handleDelivery() {} });
    playback.load(routerURL);
    playback.update();
    await setImmediate();
    return playback.getStatus().liveDate!;
  };
  assert.equal(await getLiveDate("upstream;dur=175") - await getLiveDate(""), 175);
});

test("every request has the signature that the playlist's URL has in its query", async (context) => {
  const [video, playlistURLs] = [{ src: "", currentTime: 0, seekable: { length: 0 } }, [] as string[]];
  const fetchPlaylist = async (url: string) => {
    playlistURLs.push(url);
    const text = url === routerURL ? multivariant.replace(rungURL, `${rungURL}?Policy=a&stream=1`) : renderPlaylist(["keyframe", "dependent", "dependent"]).replace("init.mp4", "init.mp4?Policy={$Policy}");
    return { ok: true, url, headers: new Map(), text: async () => text } as unknown as Response;
  };
  const fetchInitSection = context.mock.method(globalThis, "fetch", async () => ({ ok: true, arrayBuffer: async () => new ArrayBuffer(0) }));
  const playback = new NativePlayback(video as unknown as HTMLVideoElement, { fetchPlaylist, applyToken: String, getCredentials: () => "same-origin" as const, handleDelivery() {} });
  playback.load(routerURL);
  playback.update();
  await setImmediate();
  assert.deepEqual([playlistURLs[1], fetchInitSection.mock.calls[0].arguments[0], video.src],
    [`${rungURL}?Policy=a&stream=1&_HLS_skip=YES`, "https://edge/live/shop/init.mp4?Policy=a", `${rungURL}?Policy=a&stream=1`]);
});
