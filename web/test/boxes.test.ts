import assert from "node:assert/strict";
import { test } from "node:test";

import { countTracks, readTiming } from "../player/boxes.js";

/** A number is a 32-bit field. */
function buildBox(type: string, ...children: (Buffer | number)[]): Buffer {
  const encodeField = (value: number) => Buffer.from(value.toString(16).padStart(8, "0"), "hex");
  const body = Buffer.concat(children.map((child) => (typeof child === "number" ? encodeField(child) : child)));
  return Buffer.concat([encodeField(8 + body.length), Buffer.from(type), body]);
}

const videoTrack = buildBox("traf", buildBox("tfhd", 0, 1), buildBox("tfdt", 1 << 24, 1, 0), buildBox("trun", 0xf01, 2, 99, 3000, 1, 2, 3, 6000, 1, 2, 3));
const part = Buffer.concat([buildBox("styp", 0), buildBox("moof", buildBox("mfhd", 0, 1), videoTrack, buildBox("traf")), buildBox("mdat", 7)]);

test("a part's timing is that of its video samples", () => {
  assert.deepEqual(readTiming(part), { decodeTime: 2 ** 32 / 90000, duration: 0.1 });
});

test("an init section has one box for each track", () => {
  assert.equal(countTracks(buildBox("moov", buildBox("mvhd", 0), buildBox("trak"), buildBox("trak"))), 2);
});

test("every change of one byte gives a finite result or an error", () => {
  for (let mutation = 0; mutation < 256 * part.length; mutation++) {
    const mutated = Uint8Array.from(part);
    mutated[mutation >> 8] = mutation;
    try {
      assert.ok(Object.values(readTiming(mutated)).every(Number.isFinite));
    } catch (error) {
      assert.ok(error instanceof RangeError || error instanceof TypeError);
    }
  }
});
