// What the page tells a shopper about the player's status.

import { deadlineMs } from "../player/cues.js";
import type { State, Status } from "../player/status.js";

interface Description {
  label: string;
  notice?: string;
}

const descriptions: Record<State, Description> = {
  connecting: { label: "Connecting" },
  live: { label: "Live" },
  replay: { label: "Replay" },
  buffering: { label: "Buffering" },
  paused: { label: "Paused" },
  away: { label: "Away", notice: "The host is away. The show continues when they return." },
  ended: { label: "Ended", notice: "This show has ended. Playback starts when the host goes live again." },
  offline: { label: "Offline", notice: "The next show has not begun. Playback starts when the host goes live." },
  missing: { label: "Not found", notice: "There is no such channel. Check the link." },
  refused: { label: "Private", notice: "This channel needs a valid playback token." },
  failed: { label: "Error", notice: "The player could not play this show, and is trying again." },
};

export function describeStatus(status: Pick<Status, "state" | "isReconnecting" | "sourceDelaySeconds" | "latencySeconds" | "errorMessage">): Description {
  const { state, sourceDelaySeconds, latencySeconds = sourceDelaySeconds, errorMessage } = status;
  if (status.isReconnecting) return { label: "Reconnecting", notice: "There is no connection to the show. Trying again." };
  if (state === "refused" && errorMessage.includes("suspended the")) return { label: "Suspended", notice: "A moderator has suspended this channel." };
  if (state === "refused" && errorMessage.includes("been revoked")) return { label: "Removed", notice: "You have been removed from this channel." };
  if (state === "refused" && errorMessage.includes("is expired")) return { label: "Expired", notice: "This link has expired. Ask for a new one." };
  if (state === "failed") return { ...descriptions.failed, notice: `${descriptions.failed.notice} (${errorMessage})` };
  if ((state === "live" || state === "buffering") && 1000 * sourceDelaySeconds > deadlineMs) {
    return { label: "Delayed", notice: `The host's connection is slow. The picture is ${Math.round(latencySeconds)} s behind.` };
  }
  return descriptions[state];
}
