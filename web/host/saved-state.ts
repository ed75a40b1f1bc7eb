// What the page keeps across a reload. It is in the tab's history entry, so no other tab or link gets it.

import type { CameraSelection } from "./camera.js";

export interface SavedState {
  isMuted?: boolean;
  camera?: CameraSelection;
  /** Set while the page publishes to a broadcast. */
  broadcastID?: string;
  /** The broadcast that the page published to when the host left it for another page. */
  leftBroadcastID?: string;
}

/** Only a reload continues the broadcast. A host who returns from another page may not expect to be live. */
export function loadState(): SavedState {
  const [navigation] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  const state: SavedState = { ...history.state };
  return navigation?.type === "reload" ? state : { ...state, broadcastID: undefined, leftBroadcastID: state.broadcastID ?? state.leftBroadcastID };
}

/** Safari limits the rate of replaceState, so an unchanged state is not written. */
export function saveState(state: SavedState): void {
  if (JSON.stringify(state) !== JSON.stringify(history.state)) history.replaceState(state, "");
}
