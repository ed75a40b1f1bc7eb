// Requires the port in player/core to take the Go player's decisions. EVENT_LOG_COUNT sets the number of seeds.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { type EventLog, replayEventLog } from "./event-log.js";

const logCount = Number(process.env.EVENT_LOG_COUNT ?? 60);
const directory = mkdtempSync(join(tmpdir(), "event-logs-"));

function readEventLog(seed: number): EventLog {
  return JSON.parse(readFileSync(join(directory, `seed-${seed}.json`), "utf8"));
}

before(() => {
  const flags = [`-event-log-directory=${directory}`, `-event-log-count=${logCount}`];
  execFileSync("go", ["test", "vaselka/player", "-run=TestRecordEventLogs", ...flags], { stdio: ["ignore", process.stderr, "inherit"] });
});
after(() => rmSync(directory, { recursive: true }));

test("the port takes the Go player's decisions", async (context) => {
  for (let seed = 0; seed < logCount; seed++) await context.test(`seed ${seed}`, () => replayEventLog(readEventLog(seed)));
});

test("a deadline that is 1 ms earlier fails the replay", () => {
  assert.throws(() => {
    for (let seed = 0; seed < logCount; seed++) {
      const log = readEventLog(seed);
      replayEventLog({ ...log, settings: { ...log.settings, displayDelayMs: log.settings.displayDelayMs! + 1 } });
    }
  }, /the port differs at event/);
});
