import assert from "node:assert/strict";
import { test } from "node:test";

import { type RecordedSegment, Recording, RefusalError } from "../player/replay/recording.js";
import { createPartSplitter, findStartIndex, selectRung } from "../player/replay/selection.js";
import { findAdjacentMarker, findNearMarker, formatOffset, roundThumbnailDate, selectDrawnMarkers } from "../watch/timeline-rules.js";

function buildSegment(date: number, sizes: number[], isDependent = false): RecordedSegment {
  return { number: 0, name: "0", date, durationMs: 1000, formatIndex: 0, sizes, isDependent };
}

test("a seek starts at the keyframe before its date, and prefers a late host's media to the gaps of the same dates", () => {
  const segments = [buildSegment(0, [1]), buildSegment(1000, [1], true), buildSegment(2000, [0]), buildSegment(3000, [0]), buildSegment(2000, [1])];
  assert.deepEqual([-5, 1500, 2500, 3000].map((date) => findStartIndex(segments, date)), [0, 0, 4, -1]);
});

test("the rung rises with the buffer, and changes only at a keyframe", () => {
  const rungs = [300e3, 1400e3, 2800e3].map((bitrate) => ({ name: String(bitrate), bitrate, codecs: "", initSection: "" }));
  const select = (segment: RecordedSegment, bufferMs: number, maxBitrate = 0, previousRungName = "") =>
    selectRung(segment, rungs, { throughput: 4e6, bufferMs, maxBitrate, previousRungName })?.bitrate;
  const sizes = rungs.map(({ bitrate }) => bitrate / 8);
  assert.deepEqual([0, 1000, 9000].map((bufferMs) => select(buildSegment(0, sizes), bufferMs)), [300e3, 1400e3, 2800e3]);
  assert.equal(select(buildSegment(0, sizes), 9000, 2e6), 1400e3);
  assert.equal(select(buildSegment(0, [0, 0, sizes[2]]), 0), 2800e3);
  assert.equal(select(buildSegment(0, sizes, true), 0, 0, "1400000"), 1400e3);
  assert.equal(select(buildSegment(0, sizes, true), 0), undefined);
});

test("parts are the same wherever the chunks end", () => {
  const buildBox = (type: string, size: number) => [0, 0, 0, size, ...Buffer.from(type), ...Array<number>(size - 8).fill(size)];
  const parts = [[...buildBox("moof", 12), ...buildBox("mdat", 30)], [...buildBox("emsg", 10), ...buildBox("moof", 9), ...buildBox("mdat", 8)]];
  const data = Uint8Array.from(parts.flat());
  for (let chunkSize = 1; chunkSize <= data.length; chunkSize++) {
    const received: number[][] = [];
    const addChunk = createPartSplitter(data.length, (part) => received.push([...part]));
    for (let offset = 0; offset < data.length; offset += chunkSize) addChunk(data.subarray(offset, offset + chunkSize));
    assert.deepEqual(received, parts);
  }
});

test("markers and offsets", () => {
  const markers = [10_000, 20_000].map((date) => ({ date, title: "" }));
  assert.deepEqual([11_000, 13_000, 20_500].map((date) => findAdjacentMarker(markers, date, -1)?.date), [undefined, 10_000, 10_000]);
  assert.deepEqual([0, 9990, 20_000].map((date) => findAdjacentMarker(markers, date, 1)?.date), [10_000, 20_000, undefined]);
  assert.deepEqual([14_000, 16_000, 27_000].map((date) => findNearMarker(markers, date, 6500)?.date), [10_000, 20_000, undefined]);
  assert.deepEqual([-1, 61_999, 43_200_000].map(formatOffset), ["0:00", "1:01", "12:00:00"]);
});

test("a show of any length has few thumbnails, all within it", () => {
  for (const durationMs of [400, 45_000, 43_200_000]) {
    const overview = { startDate: 1_799_000_000_123, endDate: 1_799_000_000_123 + durationMs, isEnded: true, markers: [] };
    const dates = new Set(Array.from({ length: 1001 }, (_, index) => roundThumbnailDate(overview, overview.startDate + (durationMs * index) / 1000)));
    assert.ok(dates.size <= 66 && [...dates].every((date) => date >= overview.startDate && date < overview.endDate));
  }
});

test("the seek bar draws at most 400 markers, and omits only those that are next to a drawn one", () => {
  const selectDates = (dates: number[]) =>
    selectDrawnMarkers({ startDate: 1000, endDate: 4_001_000, isEnded: true, markers: dates.map((date) => ({ date, title: "" })) }).map(({ date }) => date);
  const buildDates = (count: number, stepMs: number) => Array.from({ length: count }, (_, index) => 1000 + index * stepMs);
  assert.deepEqual(selectDates(buildDates(4000, 1000)), buildDates(400, 10_000));
  assert.deepEqual(selectDates([5000, 6000, 15_000, 4_000_000]), [5000, 15_000, 4_000_000]);
});

test("a 403 without a reason is final only from the router", async (context) => {
  let routerRequestCount = 0;
  context.mock.method(globalThis, "fetch", async (url: string) => {
    if (!url.startsWith("https://router/")) return url.includes("/signature-2/") && routerRequestCount < 3 ? new Response("{}") : new Response("", { status: 403 });
    const playlist = `#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nhttps://cache/cdn/signature-${++routerRequestCount}/replay/shop/a1/240p.m3u8\n`;
    return new Response(playlist, { status: routerRequestCount > 2 ? 403 : 200 });
  });
  const recording = new Recording({ liveURL: "https://router/live/shop/index.m3u8", applyToken: String, getCredentials: () => "omit", server: "" });
  const { signal } = new AbortController();
  assert.deepEqual(await recording.fetchOverview(signal), {});
  routerRequestCount++;
  await assert.rejects(recording.fetchOverview(signal), RefusalError);
});

for (const reason of ["channel-suspended", ""]) {
  test(`without a router, an edge's 403 with the reason "${reason}" ${reason ? "is final" : "leaves an edge for the access check"}`, async (context) => {
    const [directory, session] = ["https://edge/replay/shop/a1/", new AbortController()];
    let routerRequestCount = 0;
    context.mock.method(globalThis, "fetch", async (url: string) => {
      if (url.startsWith(directory)) return new Response("", { status: 403, headers: reason ? { "Vaselka-Reason": reason } : {} });
      if (routerRequestCount++) session.abort();
      session.signal.throwIfAborted();
      return new Response(`#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n${directory}240p.m3u8\n`);
    });
    const recording = new Recording({ liveURL: "https://router/live/shop/index.m3u8", applyToken: String, getCredentials: () => "omit", server: "" });
    await assert.rejects(recording.fetchOverview(session.signal), reason ? RefusalError : { name: "AbortError" });
    assert.deepEqual(recording.knownDirectories, [directory]);
  });
}
