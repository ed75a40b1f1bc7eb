import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import { Reporter } from "../player/reporter.js";
import type { Status } from "../player/status.js";

interface Report {
  origin: string;
  time: number;
  watchedMs: number;
  missedMs: number;
}

/** Returns the reports of 10 s on the primary, an outage, 2 s on the backup and 70 s on the primary. */
async function recordReports(context: TestContext, outageMs: number): Promise<Report[]> {
  const reports: Report[] = [];
  let time = 0;
  context.mock.method(performance, "now", () => time);
  context.mock.method(globalThis, "fetch", async (url: string) => {
    const [, onTimeMs, watchedMs] = /-ot=(\d+),com.vaselka-wt=(\d+)/.exec(decodeURIComponent(url))?.map(Number) ?? [];
    if (watchedMs !== undefined) reports.push({ origin: new URL(url).origin, time, watchedMs, missedMs: watchedMs - onTimeMs });
    return new Response();
  });
  const [reporter, live] = [new Reporter(), { state: "live", latencySeconds: 2.5, bufferSeconds: 2 } as Status];
  reporter.restartJoin(live);
  for (const [origin, durationMs] of [["https://primary", 10000], ["", outageMs], ["https://backup", 2000], ["https://primary", 70000]] as const) {
    for (const endTime = time + durationMs; time < endTime;) {
      time += 200;
      reporter.addSample(origin ? live : { ...live, state: "buffering" });
      if (origin) await reporter.fetchPlaylist(`${origin}/live/shop/240p.m3u8`, new AbortController().signal, false, false);
    }
  }
  return reports;
}

for (const outageMs of [1000, 8000, 40000]) {
  test(`an outage of ${outageMs} ms is reported in addition to the playback`, async (context) => {
    const reports = await recordReports(context, outageMs);
    assert.equal(reports.reduce((sum, report) => sum + report.missedMs, 0), outageMs);
    assert.equal(reports.reduce((sum, report) => sum + report.watchedMs, 0), reports.at(-1)!.time);
  });

  test(`no report of an outage of ${outageMs} ms has more missed time than a new connection has lasted`, async (context) => {
    const reports = await recordReports(context, outageMs);
    for (const [index, { origin, time, missedMs }] of reports.entries()) {
      const previous = reports[index - 1];
      assert.ok(missedMs <= (previous?.origin === origin ? time - previous.time : 0), `${missedMs} ms at ${time} ms`);
    }
  });
}

test("each playlist request asks its edge to close an idle connection soon", async (context) => {
  const { mock } = context.mock.method(globalThis, "fetch", async () => new Response());
  for (const isPrefetch of [false, true]) {
    await new Reporter().fetchPlaylist("https://primary/live/shop/240p.m3u8?_HLS_msn=1", new AbortController().signal, isPrefetch, false);
  }
  assert.deepEqual(mock.calls.map((call) => new URL(String(call.arguments.at(0))).searchParams.get("short-idle")), ["1", "1"]);
});
