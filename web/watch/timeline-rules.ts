// The seek bar's decisions, without the DOM. Dates are in Unix milliseconds.

import type { Overview } from "../player/replay/recording.js";
import { formatSeconds } from "./time.js";

type Marker = Overview["markers"][number];

/** A viewer who is less far into a deal goes back to the one before it. */
const restartMarginMs = 2000;
/** A frame's date can be just before that of the seek. */
const dateToleranceMs = 200;
const maxThumbnailCount = 64;
/** The browser restyles each drawn marker whenever the position advances, and this many already overlap. */
const maxDrawnMarkerCount = 400;

export function formatOffset(offsetMs: number): string {
  return formatSeconds(Math.max(offsetMs, 0) / 1000);
}

export function findAdjacentMarker(markers: Marker[], date: number, direction: -1 | 1): Marker | undefined {
  return direction < 0 ? markers.findLast((marker) => marker.date < date - restartMarginMs) : markers.find((marker) => marker.date > date + dateToleranceMs);
}

export function findNearMarker(markers: Marker[], date: number, maxDistanceMs: number): Marker | undefined {
  const measureDistance = (marker: Marker) => Math.abs(marker.date - date);
  return markers.filter((marker) => measureDistance(marker) <= maxDistanceMs).sort((a, b) => measureDistance(a) - measureDistance(b))[0];
}

/** Returns the first marker in each of maxDrawnMarkerCount equal intervals of the recording. Seeks still use all markers. */
export function selectDrawnMarkers({ startDate, endDate, markers }: Overview): Marker[] {
  const findIntervalIndex = (marker: Marker) => Math.floor((maxDrawnMarkerCount * (marker.date - startDate)) / (endDate - startDate));
  return markers.filter((marker, index) => index === 0 || findIntervalIndex(marker) !== findIntervalIndex(markers[index - 1]));
}

/** Returns one of a few dates that are the same for all viewers, so that an edge decodes each thumbnail once. */
export function roundThumbnailDate({ startDate, endDate }: Overview, date: number): number {
  const stepMs = 1000 * 2 ** Math.max(Math.ceil(Math.log2((endDate - startDate) / 1000 / maxThumbnailCount)), 0);
  return Math.max(Math.min(Math.round(date / stepMs), Math.ceil(endDate / stepMs) - 1) * stepMs, startDate);
}

/** Reports whether the token in a page's query claims the scope that plays a suspended channel's recordings. Only servers verify it. */
export function hasModeratorToken(query: string): boolean {
  try {
    const payload = new URLSearchParams(query).get("token")!.split(".")[1];
    return JSON.parse(atob(payload.replaceAll("-", "+").replaceAll("_", "/"))).scope.split(" ").includes("moderator");
  } catch {
    return false;
  }
}
