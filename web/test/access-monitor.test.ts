import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";

import { AccessMonitor } from "../player/access-monitor.js";

/** statuses has each server's answer. A server without one is silent. */
function startMonitor(context: TestContext, statuses: Record<string, number>) {
  let timeMs = 0;
  context.mock.method(performance, "now", () => timeMs);
  const [checks, refusalTimes] = [[] as string[], [] as number[]];
  const monitor = new AccessMonitor({
    listCheckURLs: () => ["router", "edge"],
    hasToken: () => false,
    sendCheck: (url) => new Promise((resolve) => checks.push(url) && statuses[url] && resolve(new Response(null, { status: statuses[url] }))),
    handleRefusal: () => refusalTimes.push(timeMs),
  });
  const runUntil = async (endMs: number) => {
    for (; timeMs <= endMs; timeMs += 100) {
      monitor.update();
      await setImmediate();
    }
  };
  return { monitor, checks, refusalTimes, runUntil };
}

for (const [statuses, expectedTimes] of [
  [{ router: 403, edge: 204 }, [1000, 2000]], [{ router: 503, edge: 403 }, [1000, 2000]], [{ edge: 403 }, [2000]],
  [{ router: 204, edge: 403 }, []], [{ router: 404, edge: 503 }, []],
] as [Record<string, number>, number[]][]) {
  test(`the answers ${JSON.stringify(statuses)} are refusals at ${expectedTimes} ms`, async (context) => {
    const { refusalTimes, runUntil } = startMonitor(context, statuses);
    await runUntil(2000);
    assert.deepEqual(refusalTimes, expectedTimes);
  });
}

test("a player that waits for a playlist sends no check, and one whose playlist is refused sends one at once", async (context) => {
  const { monitor, checks, runUntil } = startMonitor(context, { router: 204 });
  const { signal } = new AbortController();
  void monitor.observePlaylist(new Promise(() => {}), signal);
  await runUntil(5000);
  await monitor.observePlaylist(Promise.resolve(new Response("")), signal);
  assert.deepEqual(checks, []);
  await monitor.observePlaylist(Promise.resolve(new Response("", { status: 403 })), signal);
  await runUntil(5100);
  assert.deepEqual(checks, ["router"]);
});

for (const [reason, hasToken, expectedCount] of [
  ["channel-suspended", false, 1], ["channel-suspended", true, 1], ["", false, 0], ["token-required", false, 1], ["token-required", true, 0],
] as const) {
  test(`without a router and an edge, a CDN's 403 with the reason "${reason}" causes ${expectedCount} refusals ${hasToken ? "with" : "without"} a token`, async (context) => {
    context.mock.method(performance, "now", () => 1000);
    const [cdnURL, handleRefusal] = ["https://cache/cdn/7/live/shop/authorize", context.mock.fn()];
    const response = new Response(null, { status: 403, headers: reason ? { "Vaselka-Reason": reason } : {} });
    new AccessMonitor({
      listCheckURLs: () => ["router", "edge", cdnURL], sendCheck: async (url) => (url === cdnURL ? response : Promise.reject(new TypeError())), handleRefusal,
      hasToken: () => hasToken,
    }).update();
    await setImmediate();
    assert.equal(handleRefusal.mock.callCount(), expectedCount);
  });
}
