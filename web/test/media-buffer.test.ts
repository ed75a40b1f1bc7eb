import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

const partSeconds = 0.2;

function buildBox(type: string, ...content: (Buffer | number)[]): Buffer {
  const encode = (value: Buffer | number) => (typeof value === "number" ? Buffer.from(value.toString(16).padStart(8, "0"), "hex") : value);
  const body = Buffer.concat(content.map(encode));
  return Buffer.concat([encode(8 + body.length), Buffer.from(type), body]);
}

function buildPart(index: number): Uint8Array<ArrayBuffer> {
  const ticks = 90000 * partSeconds;
  return new Uint8Array(buildBox("moof", buildBox("traf", buildBox("tfdt", 1 << 24, 0, index * ticks), buildBox("trun", 0x100, 1, ticks))));
}

function buildTrack(startMs: number, durationMs: number): Buffer {
  return buildBox("traf", buildBox("tfdt", 1 << 24, 0, 90 * startMs), buildBox("trun", 0x100, 1, 90 * durationMs));
}

const rung = { name: "240p", bitrate: 300e3, codecs: "avc1.42c015" };
let sourceBuffer: object;
let sourceDuration = NaN;

class FakeMediaSource extends EventTarget {
  readyState = "open";

  set duration(seconds: number) {
    sourceDuration = seconds;
  }

  addSourceBuffer() {
    return sourceBuffer;
  }
}

/** The module reads MediaSource when it is first imported. */
async function createBuffer(context: TestContext, video: object, methods: object, handleReplacement: (time: number) => void = () => {}) {
  sourceBuffer = Object.assign(new EventTarget(), { appendBuffer() {}, abort() {} }, methods);
  Object.assign(globalThis, { MediaSource: FakeMediaSource });
  context.mock.method(URL, "createObjectURL", () => "blob:");
  const { MediaBuffer } = await import("../player/media-buffer.js");
  const buffer = new MediaBuffer(Object.assign(video, { dispatchEvent() {} }) as unknown as HTMLVideoElement, { handleNewSource() {}, handleUpdate() {}, handleReplacement });
  buffer.addInitSection(rung, new Uint8Array(buildBox("moov", buildBox("trak"))));
  return buffer;
}

test("a removal from the back buffer, which extends to the next keyframe, spares the frame on the screen", async (context) => {
  const keyframePartCount = 85;
  const video = { currentTime: 0 };
  const margins: number[] = [];
  const keyframeSeconds = keyframePartCount * partSeconds;
  const remove = (_: number, end: number) => margins.push(video.currentTime - Math.ceil(end / keyframeSeconds) * keyframeSeconds);
  const buffer = await createBuffer(context, video, { remove });
  for (let index = 0; index < 500; index++) {
    video.currentTime = index * partSeconds - 2;
    const position = { sequence: Math.floor(index / 5), partIndex: index % 5 };
    buffer.addPart(rung, { ...position, date: 0, durationMs: 200, discontinuityCount: 0, isIndependent: index % keyframePartCount === 0 }, buildPart(index));
  }
  assert.ok(margins.length > 2 && margins.every((margin) => margin > 0), `seconds between each removal's end and the picture: ${margins}`);
});

test("a discontinuity leaves a hole in neither track", async (context) => {
  const offsets: number[] = [];
  const replacedTimes: number[] = [];
  const appendBuffer = function (this: SourceBuffer, data: Uint8Array) {
    if (Buffer.from(data).includes("moof")) offsets.push(this.timestampOffset);
  };
  const buffer = await createBuffer(context, { currentTime: 0 }, { appendBuffer }, (time) => replacedTimes.push(time));
  // The video lasts 200 ms. The audio's start and duration give a hole of 33 ms, an overlap of 15 ms, and a hole of 153 ms.
  for (const [sequence, [audioStartMs, audioDurationMs]] of [[0, 170], [3, 212], [0, 50], [3, 200]].entries()) {
    const part = { sequence, partIndex: 0, date: 0, durationMs: 200, discontinuityCount: sequence, isIndependent: true };
    buffer.addPart(rung, part, new Uint8Array(buildBox("moof", buildTrack(5000 * sequence, 200), buildTrack(5000 * sequence + audioStartMs, audioDurationMs))));
  }
  assert.deepEqual(offsets.map((offset, sequence) => Math.round(1000 * offset) + 5000 * sequence), [1, 168, 368, 568]);
  assert.deepEqual(replacedTimes.map((time) => Math.round(1000 * time)), [168]);
});

// Each part is its discontinuity count, and the start and duration in milliseconds of its video and of any audio.
const audioJumpCases: [name: string, parts: number[][], expectedOperations: string][] = [
  ["a last part without audio", [[0, 0, 200, 0, 211], [0, 200, 33], [1, 2233, 200, 2277, 163]], "init 1 1 -2065"],
  ["a first part without audio", [[0, 0, 200, 0, 200], [1, 2200, 200]], "init 1 abort init -1999"],
  ["a long hole", [[0, 0, 200, 0, 50], [1, 2200, 200, 2200, 200]], "init 1 abort init -1999"],
  ["an overlap", [[0, 0, 200, 0, 200], [0, 2200, 200, 2000, 256]], "init 1 abort init -1999"],
  ["a hole in continuous video", [[0, 0, 200, 0, 50], [1, 200, 200, 200, 200]], "init 1 abort init 1"],
  ["continuous audio", [[0, 0, 200, 0, 190], [1, 200, 200, 190, 200]], "init 1 1"],
  ["no audio", [[0, 0, 200], [1, 2200, 200]], "init 1 -1999"],
];

for (const [name, parts, expectedOperations] of audioJumpCases) {
  test(`the browser detects no jump of the audio after a keyframe: ${name}`, async (context) => {
    const operations: (string | number)[] = [];
    const appendBuffer = function (this: SourceBuffer, data: Uint8Array) {
      operations.push(Buffer.from(data).includes("moof") ? Math.round(1000 * this.timestampOffset) : "init");
    };
    const buffer = await createBuffer(context, { currentTime: 0 }, { appendBuffer, abort: () => operations.push("abort") });
    for (const [sequence, [discontinuityCount, startMs, durationMs, ...audio]] of parts.entries()) {
      const tracks = [buildTrack(startMs, durationMs), ...(audio.length > 0 ? [buildTrack(audio[0], audio[1])] : [])];
      buffer.addPart(rung, { sequence, partIndex: 0, date: 0, durationMs, discontinuityCount, isIndependent: true }, new Uint8Array(buildBox("moof", ...tracks)));
    }
    assert.equal(operations.join(" "), expectedOperations);
  });
}

test("the date around a skip is that of the picture on the screen", async (context) => {
  const video = { currentTime: 0 };
  const buffer = await createBuffer(context, video, {});
  for (const sequence of [0, 3]) {
    // The part lasts 200 ms, and B-frames delay its presentation by 100 ms.
    const track = buildBox("traf", buildBox("tfdt", 1 << 24, 0, 90000 * sequence), buildBox("trun", 0xf01, 1, 0, 18000, 1, 2, 9000));
    const part = { sequence, partIndex: 0, date: 1000 * sequence, durationMs: 200, discontinuityCount: 0, isIndependent: true };
    buffer.addPart(rung, part, new Uint8Array(buildBox("moof", track)));
  }
  for (const [currentTime, presentedTime, expectedDate] of [
    [0.001, undefined, 0], [0.251, undefined, 250], [0.301, undefined, 3100], [0.321, 0.301, 3120], [0.321, 0.251, 250], [0.251, 0.301, 3100],
  ] as const) {
    video.currentTime = currentTime;
    assert.equal(Math.round(buffer.findDisplayedFrame(presentedTime)!.date), expectedDate, `at ${currentTime}, having presented ${presentedTime}`);
  }
});

test("the duration is infinite before the first append, so that an underrun is not the end of the media", async (context) => {
  const durations: number[] = [];
  sourceDuration = NaN;
  const buffer = await createBuffer(context, { currentTime: 0 }, { appendBuffer: () => durations.push(sourceDuration) });
  buffer.addPart(rung, { sequence: 0, partIndex: 0, date: 0, durationMs: 200, discontinuityCount: 0, isIndependent: true }, buildPart(0));
  assert.deepEqual(durations, [Infinity, Infinity]);
});
