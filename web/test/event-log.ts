// Replays an event log of the Go player through the port. player/event_log_test.go writes the format.

import assert from "node:assert/strict";

import { Core, type Driver, type Settings } from "../player/core/index.js";

/** A method's name and its arguments. */
type Call = [string, ...unknown[]];

export interface EventLog {
  settings: Partial<Settings>;
  randomValues: number[];
  events: { time: number; call: Call; actions?: Call[]; status?: Record<string, unknown> }[];
}

/** Every other field must be identical. The two languages' logarithms differ in the last bits, and a date is rounded. */
const relativeTolerances: Record<string, number> = { throughput: 1e-12, liveDate: 1e-15 };
const maxLoggedWakeDelayMs = 3600e3;

function buildRecordingDriver(actions: Call[]): Driver {
  return {
    openConnection: (connection, server) => actions.push(["openConnection", connection, server]),
    closeConnection: (connection) => actions.push(["closeConnection", connection]),
    sendRequest: ({ id, connection, url }) => actions.push(["sendRequest", id, connection, url]),
    cancelRequest: (request) => actions.push(["cancelRequest", request]),
    decodeInitSection: (request, { name, bitrate, codecs }) => actions.push(["decodeInitSection", request, name, bitrate, codecs]),
    decodePart: (request, { name }, part) => actions.push(["decodePart", request, name, part]),
  };
}

function applyCall(core: Core, [name, ...values]: Call): void {
  if (name === "handleResponse") values[2] = new Map(Object.entries(values[2] as object));
  if (name === "setMaxBitrate") core.settings.maxBitrate = values[0] as number;
  else Reflect.apply(Reflect.get(core, name), core, values);
}

function compareStatus(core: Core, expectedStatus: Record<string, unknown>): void {
  const status: Record<string, unknown> = { ...core.getStatus(), wakeDelay: Math.min(core.getWakeDelay(), maxLoggedWakeDelayMs) };
  for (const [name, expected] of Object.entries(expectedStatus)) {
    const isClose = status[name] === expected || Math.abs(Number(status[name]) / Number(expected) - 1) < relativeTolerances[name];
    if (!isClose) assert.deepEqual({ [name]: status[name] }, { [name]: expected });
  }
}

/** Throws at the first event after which the port's actions, status or timer differ from the Go player's. */
export function replayEventLog({ settings, randomValues, events }: EventLog): void {
  const actions: Call[] = [];
  let [now, randomIndex] = [0, 0];
  const core = new Core(buildRecordingDriver(actions), { getTime: () => now, getRandom: () => randomValues[randomIndex++] });
  Object.assign(core.settings, settings);
  for (const [index, event] of events.entries()) {
    try {
      now = event.time;
      applyCall(core, event.call);
      if (actions.length || event.actions) assert.deepEqual(actions.splice(0), event.actions ?? []);
      if (event.status) compareStatus(core, event.status);
    } catch (cause) {
      throw new Error(`the port differs at event ${index}, ${event.call[0]} at ${now} ms: ${(cause as Error).stack}`);
    }
  }
}
