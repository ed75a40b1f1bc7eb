// Replays an event log of the Go player through the port. player/event_log_test.go writes the format.

import assert from "node:assert/strict";

import { Core, type CoreStatus, type Driver, type ListedCue, type Settings } from "../player/core/index.js";
import { deadlineMs } from "../player/cues.js";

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

/** Returns what Go's Status.Cues must hold: the port's cues, less those that run at captureDate and have ended by the deadline. */
function omitExpiredCues({ cues, liveDate = 0 }: CoreStatus, captureDate = 0): ListedCue[] {
  return cues.filter(({ startDate, endDate }) => captureDate < startDate || captureDate >= endDate || liveDate - deadlineMs < endDate);
}

function compareStatus(core: Core, { captureDate, ...expectedStatus }: Record<string, unknown>): void {
  const coreStatus = core.getStatus();
  const status: Record<string, unknown> = {
    ...coreStatus, wakeDelay: Math.min(core.getWakeDelay(), maxLoggedWakeDelayMs),
    unexpiredCues: omitExpiredCues(coreStatus, captureDate as number | undefined),
  };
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
