// Builds and sends requests.

import type { CoreRequest } from "./driver.js";
import { findMaxRung } from "./measurement.js";
import type { Source } from "./multivariant.js";
import { isOnCDN, selectAwaitedPosition, selectParameters } from "./pathway.js";
import { getPartIndex, getSequence } from "./position.js";
import { type Connection, routerIndex, type Session } from "./state.js";
import type { Duration } from "./time.js";

export function getSource(session: Session, edgeIndex: number): Source {
  return edgeIndex === routerIndex ? session.source : session.multivariant.edges[edgeIndex];
}

export function joinQueries(...queries: string[]): string {
  return queries.filter(Boolean).join("&");
}

export function formatURL(source: Source, name: string, directives = ""): string {
  const query = joinQueries(source.query, directives);
  return source.server + source.directory + name + (query && `?${query}`);
}

/** Requests a resource by its name below the channel's directory, and returns the request's ID. */
export function sendRequest(session: Session, now: Duration, connection: Connection, kind: CoreRequest["kind"], name: string, directives = ""): number {
  const { player } = session;
  const url = formatURL(getSource(session, connection.edgeIndex), name, joinQueries(directives, selectParameters(session, now, connection, kind)));
  player.driver.sendRequest({ id: ++player.lastRequestID, connection: connection.id, kind, url, isPrefetch: false });
  return player.lastRequestID;
}

export function requestMultivariant(session: Session, now: Duration, connection: Connection): void {
  addReload(session, now, connection, sendRequest(session, now, connection, "multivariant", "index.m3u8"), true, session.rung);
}

/** Without a playlist it names a position in the past, which asks for the current playlist at once. */
export function requestPlaylist(session: Session, now: Duration, connection: Connection): void {
  const { playlist } = session;
  const position = playlist && connection === session.active && isOnCDN(session, connection) ? selectAwaitedPosition(session, now, playlist) : (playlist?.hint ?? 0);
  const rung = session.hasShedRung ? Math.min(session.rung, findMaxRung(session)) : session.rung;
  // On a CDN, a second URL for each part would double the misses.
  const acceptsNextPart = playlist && rung === session.playlistRung && connection === session.active && !isOnCDN(session, connection);
  const directives = `_HLS_msn=${getSequence(position)}&_HLS_part=${getPartIndex(position)}&_HLS_skip=${acceptsNextPart ? "NEXT" : playlist?.hasDeltaUpdates ? "ALL" : "PARTS"}`;
  const name = `${session.multivariant.rungs[rung].name}.m3u8`;
  addReload(session, now, connection, sendRequest(session, now, connection, "playlist", name, directives), false, rung);
}

function addReload(session: Session, now: Duration, connection: Connection, request: number, isMultivariant: boolean, rung: number): void {
  session.reloads.push({ request, connection, isMultivariant, rung, requestTime: now, sendTime: 0, upstreamDelay: 0, bitrateCeiling: Infinity });
}
