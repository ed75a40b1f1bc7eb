import assert from "node:assert/strict";
import { test } from "node:test";

import { detectCaptions, mayHaveCaptions } from "../watch/caption-detection.js";
import { CaptionTrack } from "../watch/caption-track.js";

const frameTicks = 9000;
const [resumeLoading, rollUp, erase, carriageReturn, flip, textMode] = ["\x14\x20", "\x14\x25", "\x14\x2c", "\x14\x2d", "\x14\x2f", "\x14\x2a"];

/** A number is a 32-bit field. */
function buildBox(type: string, ...children: (Buffer | number)[]): Buffer {
  const encodeField = (value: number) => Buffer.from((value >>> 0).toString(16).padStart(8, "0"), "hex");
  const body = Buffer.concat(children.map((child) => (typeof child === "number" ? encodeField(child) : child)));
  return Buffer.concat([encodeField(8 + body.length), Buffer.from(type), body]);
}

function buildPicture(pairs: string): Buffer {
  const message = `\xb5\x001GA94\x03${String.fromCharCode(0x40 | (pairs.length / 2))}\xff${pairs.replace(/../gs, "\xfc$&")}\xff`;
  const units = [`\x06\x04${String.fromCharCode(message.length)}${message}\x80`, "\x41\xb8\x04\xff\xff"];
  return Buffer.from(units.map((unit) => `\0\0\0${String.fromCharCode(unit.length)}${unit}`).join(""), "latin1");
}

/** Each picture lasts 0.1 s, and is displayed its entry of delays, in pictures, after its decode time. */
function buildPart(firstIndex: number, pairs: string[], delays = pairs.map(() => 0)): Buffer {
  const pictures = pairs.map(buildPicture);
  const entries = pictures.flatMap((picture, index) => [frameTicks, picture.length, delays[index] * frameTicks]);
  const track = buildBox("traf", buildBox("tfdt", 1 << 24, 0, firstIndex * frameTicks), buildBox("trun", 0x1000b01, pictures.length, 0, ...entries));
  return Buffer.concat([buildBox("moof", track), buildBox("mdat", ...pictures)]);
}

/** The caption covers the pictures from firstIndex to before endIndex. */
function buildTimedText(id: number, firstIndex: number, endIndex: number, text: string, scheme = "urn:vaselka:caption"): Buffer {
  return buildBox("emsg", 1 << 24, 90000, 0, firstIndex * frameTicks, (endIndex - firstIndex) * frameTicks, id, Buffer.from(`${scheme}\0\0${text}`));
}

/** Returns the text of each of frameCount frames. A part that is in an array follows a discontinuity. */
function playParts(frameCount: number, ...parts: (Buffer | [Buffer])[]): string[] {
  const track = new CaptionTrack();
  for (const part of parts) track.addPart({ data: [part].flat()[0], timeOffset: 5, startsSource: false, isContinuous: !Array.isArray(part) });
  return Array.from({ length: frameCount }, (_, index) => track.advanceTo(5 + index / 10).join("|"));
}

test("caption data is decoded in the order of display, across parts", () => {
  const parts = [buildPart(0, [resumeLoading, flip], [0, 2]), buildPart(2, ["<b", ">\x5c", erase], [-1, -1, 0])];
  assert.deepEqual(playParts(5, ...parts), ["", "", "", "<b>é", ""]);
});

test("roll-up captions appear as they are typed, without the text service", () => {
  const part = buildPart(0, [rollUp + "ab", carriageReturn + "cd", textMode + "xx", rollUp + carriageReturn + "ef"]);
  assert.deepEqual(playParts(4, part), ["ab", "ab\ncd", "ab\ncd", "cd\nef"]);
});

test("a viewer who joins within a caption sees none of it early", () => {
  assert.deepEqual(playParts(3, buildPart(0, ["\x14\x70ab", flip, "cd" + flip])), ["", "", "cd"]);
  assert.deepEqual(playParts(2, buildPart(0, ["ab", carriageReturn + "cd"])), ["", "cd"]);
});

test("a caption ends at a seek, and after 16 s without a change", () => {
  assert.deepEqual(playParts(3, buildPart(0, [rollUp + "ab", "", "cd"]), [buildPart(2, [""])]), ["ab", "ab", ""]);
  assert.deepEqual(playParts(161, buildPart(0, [rollUp + "ab"])).slice(-2), ["ab", ""]);
});

test("timed text overlaps, is shown once however often parts repeat it, and ends at a seek", () => {
  const [first, second] = [buildTimedText(1, 1, 4, "👋"), buildTimedText(2, 2, 9, "b")];
  const parts = [[first, buildTimedText(3, 0, 9, "x", "other"), buildPart(0, ["", ""])], [first, second, buildPart(2, ["", "", ""])]].map((boxes) => Buffer.concat(boxes));
  assert.ok(mayHaveCaptions(first));
  assert.deepEqual(playParts(6, ...parts, [buildPart(5, [""])]), ["", "👋", "👋|b", "👋|b", "b", ""]);
  assert.deepEqual(playParts(6, [Buffer.concat([second, buildPart(5, [""])])]).slice(4), ["", "b"]);
});

test("the decoder is loaded for the first part with captions, and again after a failure", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const [video, received, attempts] = [new EventTarget(), [] as number[], [] as number[]];
  detectCaptions(video, async (failureCount) => {
    if (attempts.push(failureCount) === 1) throw new Error("the import failed");
    return { addPart: ({ timeOffset }) => received.push(timeOffset) };
  });
  for (const [timeOffset, data] of [Buffer.from("\xb5\x001GA9", "latin1"), buildPart(0, ["ab"]), buildPart(1, ["cd"]), Buffer.of()].entries()) {
    video.dispatchEvent(new CustomEvent("vaselka-part", { detail: { data, timeOffset } }));
    await new Promise(setImmediate);
    context.mock.timers.tick(5000);
  }
  assert.deepEqual([attempts, received], [[0, 1], [2, 3]]);
});

test("every change of one byte gives text or an error", (context) => {
  context.mock.method(console, "log", () => {});
  const part = Buffer.concat([buildTimedText(1, 0, 9, "a"), buildPart(0, [rollUp + "ab", carriageReturn + flip])]);
  for (let mutation = 0; mutation < 256 * part.length; mutation += 3) {
    const mutated = Buffer.from(Uint8Array.from(part).buffer);
    mutated[mutation >> 8] = mutation;
    mayHaveCaptions(mutated);
    try {
      assert.ok(playParts(2, [mutated]).every((text) => text.length < part.length));
    } catch (error) {
      assert.ok(error instanceof RangeError || error instanceof TypeError, String(error));
    }
  }
});
