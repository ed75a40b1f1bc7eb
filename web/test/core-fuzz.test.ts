// Answers the core's requests with corrupted playlists, which must cause neither an exception nor an endless loop.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Core, type CoreRequest, parseShowState } from "../player/core/index.js";

const multivariant = `#EXTM3U
#EXT-X-STREAM-INF:BANDWIDTH=400000,AVERAGE-BANDWIDTH=300000,CODECS="avc1.42c015,mp4a.40.2"
https://edge.test/live/demo/240p.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=700000
https://edge.test/live/demo/360p.m3u8
`;

const firstDate = Date.UTC(2027, 0, 1);

function renderPlaylist(sequence: number): string {
  return `#EXTM3U
#EXT-X-TARGETDURATION:1
#EXT-X-PART-INF:PART-TARGET=0.2
#EXT-X-MEDIA-SEQUENCE:${sequence}
#EXT-X-VASELKA-SOURCE-DELAY:DURATION=0.3,MEASURED=YES
#EXT-X-DATERANGE:ID="deal#2",START-DATE="2027-01-01T00:00:10.000Z",X-TITLE="50%25, off",X-DURATION="1m",PLANNED-DURATION=50
#EXT-X-MAP:URI="00000000000000ab/240p/init-0000000000000001.mp4"
#EXT-X-PROGRAM-DATE-TIME:${new Date(firstDate + 1000 * sequence).toISOString()}
#EXTINF:1,
first.m4s
#EXTINF:1,
second.m4s
#EXT-X-PART:DURATION=0.2,URI="third.0.m4s",INDEPENDENT=YES
#EXT-X-RENDITION-REPORT:URI="360p.m3u8"
`;
}

const insertions = ["", "\n", "\r\n", ",", '"', "=", "%", "0", "-1", "99999", "9".repeat(30), "\n#EXT-X-GAP\n", "\n#EXT-X-DISCONTINUITY\n", ",GAP=YES"];

/** A linear congruential generator with the constants of Numerical Recipes. */
function createRandom(seed: number): () => number {
  let state = Math.imul(seed, 0x9e3779b9);
  return () => (state = (Math.imul(state, 1664525) + 1013904223) >>> 0) / 2 ** 32;
}

function corruptText(text: string, getRandom: () => number): string {
  const drawIndex = (count: number) => Math.floor(count * getRandom());
  const index = drawIndex(text.length);
  return text.slice(0, index) + insertions[drawIndex(insertions.length)] + text.slice(index + drawIndex(4) ** 2);
}

/** Returns the number of parts that the core has decoded. */
function playCorruptedStream(seed: number): number {
  const getRandom = createRandom(seed);
  const responses: (() => void)[] = [];
  let [now, decodedCount] = [0, 0];
  const respond = ({ id, kind, url }: CoreRequest) => {
    core.handleResponse(id, 200, new Map([["Server-Timing", corruptText(`sent;dur=${now}`, getRandom)], ["CMSD-Dynamic", corruptText("e;mb=900", getRandom)]]));
    if (kind === "init" || kind === "part") return core.handleComplete(id, 7500);
    const text = kind === "playlist" ? renderPlaylist(Math.floor(now / 1000)) : multivariant;
    core.handlePlaylist(id, getRandom() < 0.3 ? corruptText(text, getRandom) : text, url);
  };
  const core: Core = new Core({
    openConnection: (id) => responses.push(() => core.handleConnected(id)),
    sendRequest: (request) => responses.push(() => respond(request)),
    decodePart: () => decodedCount++,
    closeConnection() {}, cancelRequest() {}, decodeInitSection() {},
  }, { getTime: () => now, getRandom });
  core.load("https://router.test/live/demo/index.m3u8");
  for (; now < 10e3; now += 50) {
    for (const deliver of responses.splice(0)) deliver();
    core.handleTimer();
    assert.ok(core.getWakeDelay() > 0, `seed ${seed}: the wake delay is ${core.getWakeDelay()} ms at ${now} ms`);
    assert.ok(Number.isFinite(core.getStatus().offsetMs), `seed ${seed}`);
  }
  return decodedCount;
}

test("the core survives corrupted playlists", () => {
  const seedCount = Number(process.env.FUZZ_SEED_COUNT ?? 300);
  const playedCount = Array.from({ length: seedCount }, (_, seed) => playCorruptedStream(seed)).filter(Boolean).length;
  assert.ok(playedCount > seedCount / 2, `${playedCount} of ${seedCount} seeds played`);
});

test("parseShowState reads the cues and the end of a playlist with either line ending", () => {
  for (const lineEnding of ["\n", "\r\n"]) {
    assert.deepEqual(parseShowState(renderPlaylist(20).replaceAll("\n", lineEnding)), {
      endDate: firstDate + 22200, sourceDelayMs: 300, isHostAway: false, hasEnded: false,
      completeSegmentCount: renderPlaylist(20).match(/#EXTINF/g)!.length,
      mapURIs: Array(renderPlaylist(20).match(/#EXTINF/g)!.length + 1).fill(/#EXT-X-MAP:URI="(.*?)"/.exec(renderPlaylist(20))![1]),
      segmentStarts: Array(renderPlaylist(20).match(/#EXTINF/g)!.length + 1).fill("keyframe"),
      cues: [{
        id: "deal", firstStartDate: firstDate, startDate: firstDate + 10e3, plannedEndDate: firstDate + 60e3, endDate: firstDate + 60e3,
        endReason: "", attributes: { title: "50%, off", duration: "1m" },
      }],
    });
  }
  assert.throws(() => parseShowState("<html>"), /expected #EXTM3U, found "<html>"/);
});
