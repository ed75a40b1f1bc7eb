// The part of the player that plays recordings. The watch page loads it only when a viewer needs it.

import { MediaSourceClass } from "../source-writer.js";
import { NativeReplay } from "./native-replay.js";
import type { Replay } from "./replay.js";
import { SourceReplay } from "./source-replay.js";

/** signal ends the observation of video. */
export function createReplayPlayback(video: HTMLVideoElement, signal: AbortSignal): Replay {
  return MediaSourceClass ? new SourceReplay(video, signal) : new NativeReplay(video);
}
