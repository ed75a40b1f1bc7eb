// The decision logic of the Go package player, ported function by function. It has no I/O, no clock and no browser API.
// test/replay.test.ts requires both to take the same decisions, so a change of logic is made in both.

export { Core } from "./core.js";
export { type ListedCue, retainRevisions } from "./cue.js";
export type { CoreRequest, DecodedPart, Driver, Environment, Settings } from "./driver.js";
export { type Multivariant, parseMultivariant, type Rung } from "./multivariant.js";
export { parseShowState, type SegmentStart, type ShowState } from "./playlist-parser.js";
export type { CoreStatus } from "./status.js";
export { parseUpstreamDelay } from "./fields.js";
