// Keeps connections that belong to no session. They save the next one the handshakes, and keep the viewer's admission.

import { cancelRequests, findConnection, releaseConnection } from "./connection.js";
import { getSource } from "./request.js";
import { type Connection, type IdleConnection, type PlayerState, routerIndex, type Session } from "./state.js";

/** For the router, and the edges of the previous and the next channel. */
const maxIdleConnectionCount = 3;

/** Returns the server of the active connection, or "". */
export function findServer(session?: Session): string {
  return session?.active ? getSource(session, session.active.edgeIndex).server : "";
}

/** Returns the active or an idle connection to server, or 0. */
export function findOpenConnection({ current, idleConnections }: PlayerState, server: string): number {
  return (findServer(current) === server ? current?.active : idleConnections.find((idle) => idle.server === server))?.id ?? 0;
}

export function findConnectionState({ current, idleConnections }: PlayerState, id: number): { isConnected: boolean } | undefined {
  return idleConnections.find((idle) => idle.id === id) ?? (current && findConnection(current, id));
}

export function openIdleConnection(player: PlayerState, server: string, isRouter: boolean): number {
  const id = ++player.lastConnectionID;
  addIdleConnection(player, { id, server, isRouter, isConnected: false });
  player.driver.openConnection(id, server);
  return id;
}

/** It replaces one to the same server, or else the oldest if there are too many. */
function addIdleConnection(player: PlayerState, added: IdleConnection): void {
  closeIdleConnections(player, (idle) => idle.server === added.server);
  const [oldest] = player.idleConnections;
  if (player.idleConnections.length === maxIdleConnectionCount) closeIdleConnections(player, (idle) => idle === oldest);
  player.idleConnections.push(added);
}

/** Ends the session's use of an established connection, and leaves it open. */
export function keepIdle(session: Session, connection: Connection): void {
  const { id, edgeIndex } = connection;
  addIdleConnection(session.player, { id, server: getSource(session, edgeIndex).server, isRouter: edgeIndex === routerIndex, isConnected: true });
  cancelRequests(session, connection);
  releaseConnection(session, connection);
}

export function closeIdleConnections(player: PlayerState, isClosed: (idle: IdleConnection) => boolean): void {
  for (const idle of player.idleConnections.filter(isClosed)) {
    player.idleConnections.splice(player.idleConnections.indexOf(idle), 1);
    player.driver.closeConnection(idle.id);
  }
}
