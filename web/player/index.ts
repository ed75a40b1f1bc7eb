import { PlayerBase } from "./player.js";
import * as replayModule from "./replay/index.js";

export type { Cue, PastCue } from "./cues.js";
export type { PlayerOptions } from "./player.js";
export type { RecordingSummary } from "./replay/replay.js";
export type { State, Status } from "./status.js";

/** Plays Vaselka Live channels in a video element, live or from their recordings. It dispatches `statechange` when `state` changes. */
export class Player extends PlayerBase {
  protected async importReplay() {
    return replayModule;
  }
}
