import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

const [pageOrigin, edge] = ["https://shop.example.com", "https://edge.example.com"];
const playlistURL = `${edge}/live/shoes/240p.m3u8`;

// The module detects Chromium when it is loaded.
Object.assign(globalThis, { credentialless: false, location: { origin: pageOrigin } });
const { SocketPool } = await import("../player/socket-pool.js");

/** Returns a pool on a fake clock, and the times of the requests in the page's own partition. */
function createPool(context: TestContext) {
  const requestTimes: number[] = [];
  let time = 0;
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(performance, "now", () => time);
  context.mock.method(globalThis, "fetch", async () => (requestTimes.push(time), new Response()));
  const advanceTo = (endTime: number) => {
    while (time < endTime) {
      time += 100;
      context.mock.timers.tick(100);
    }
  };
  return { pool: new SocketPool(new AbortController().signal), requestTimes, advanceTo };
}

test("a silent socket gets one probe, and none after Chromium has replaced it", (context) => {
  const { pool, requestTimes, advanceTo } = createPool(context);
  const active = pool.takeSocket(edge);
  active.recordReceipt();
  advanceTo(5000);
  active.release(playlistURL);
  // The other socket is in use, so a later attempt gets the dead one.
  pool.takeSocket(edge);
  advanceTo(17000);
  const attempt = pool.takeSocket(edge);
  advanceTo(19000);
  attempt.release(playlistURL);
  advanceTo(60000);
  assert.deepEqual(requestTimes, [10500]);
});

test("every request to the page's origin has the page's cookies", async (context) => {
  const { pool, requestTimes } = createPool(context);
  const createElement = context.mock.fn();
  Object.assign(globalThis, { document: { createElement } });
  for (const socket of [pool.takeSocket(pageOrigin), pool.takeSocket(pageOrigin)]) await socket.fetch(`${pageOrigin}/live/shoes/index.m3u8`, {});
  assert.equal(requestTimes.length, 2);
  assert.equal(createElement.mock.callCount(), 0);
});
