import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";

import { Publisher } from "../publisher/publisher.js";
import { findEndpoint } from "../publisher/regions.js";
import { type Continuation, Session, type SessionReport } from "../publisher/session.js";

class FakeStream {
  getVideoTracks = () => [{}];
  getAudioTracks = () => [];
}

class FakeConnection {
  getSenders = () => [];
  close() {}
}

Object.assign(globalThis, { location: { href: "https://router/" }, MediaStream: FakeStream, RTCPeerConnection: FakeConnection });

/** Returns a live publisher whose requests for an end wait in pendingEnds. */
async function startPublisher(context: TestContext) {
  const cluster = {
    offers: [] as Continuation[], pendingEnds: [] as { url: string; respond(response: Response): void }[],
    report: {} as Partial<SessionReport>, canReport: true, hasRouter: true,
  };
  let timeMs = 0;
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(performance, "now", () => timeMs);
  context.mock.method(Session.prototype, "negotiate", async function (this: Session, _: MediaStream, continuation: Continuation) {
    cluster.offers.push(continuation);
    this.report = { live: true, broadcast_id: `broadcast${cluster.offers.length}`, delay_seconds: 0, draining: false, audience_token: "", ...cluster.report };
    this.reportTime = timeMs;
  });
  context.mock.method(Session.prototype, "checkConnection", async function (this: Session) { return this.report !== undefined; });
  context.mock.method(globalThis, "fetch", async (url: URL, { method }: RequestInit) => {
    if (method === "DELETE") return new Promise((respond) => cluster.pendingEnds.push({ url: String(url), respond }));
    const isReport = String(url).endsWith("/report");
    if (isReport ? !cluster.canReport : !cluster.hasRouter) throw new TypeError("Failed to fetch");
    const report = { live: true, broadcast_id: `broadcast${cluster.offers.length}`, ...cluster.report };
    return { ok: true, json: async () => (isReport ? report : { whip_urls: ["https://ingest/whip"], viewer_count: 7, can_deliver: true }) };
  });
  const advanceTime = async (durationMs: number) => {
    for (const endTimeMs = timeMs + durationMs; timeMs < endTimeMs; timeMs += 50) {
      context.mock.timers.tick(50);
      await setImmediate();
    }
  };
  const answerEnd = async (ok: boolean) => {
    cluster.pendingEnds.shift()!.respond({ ok, text: async () => "unavailable: no origin answers" } as Response);
    await advanceTime(1000);
  };
  const publisher = new Publisher({ url: "/host/shop", streamKey: "key" });
  publisher.start(new MediaStream());
  await advanceTime(1000);
  assert.equal(publisher.state, "live");
  return { publisher, cluster, advanceTime, answerEnd };
}

test("start waits for the end that stop has requested, and then opens a new broadcast", async (context) => {
  const { publisher, cluster, advanceTime, answerEnd } = await startPublisher(context);
  void publisher.stop();
  publisher.start(new MediaStream());
  await advanceTime(1000);
  await answerEnd(false);
  assert.deepEqual([publisher.state, cluster.offers.length], ["connecting", 1]);
  assert.match(cluster.pendingEnds[0].url, /broadcast_id=broadcast1/);
  await answerEnd(true);
  assert.deepEqual([publisher.state, cluster.offers], ["live", [{}, {}]]);
});

test("start waits for the ends of all earlier calls of stop", async (context) => {
  const { publisher, cluster, advanceTime, answerEnd } = await startPublisher(context);
  for (let count = 0; count < 2; count++) {
    void publisher.stop();
    publisher.start(new MediaStream());
  }
  await advanceTime(1000);
  for (let count = 0; count < 2; count++) {
    assert.deepEqual([cluster.offers.length, cluster.pendingEnds.length], [1, 1]);
    await answerEnd(true);
  }
  assert.deepEqual([publisher.state, cluster.offers.length], ["live", 2]);
});

test("a stop that keeps the broadcast reports no end while an earlier one is unconfirmed", async (context) => {
  const { publisher, cluster, answerEnd } = await startPublisher(context);
  void publisher.stop();
  publisher.start(new MediaStream());
  void publisher.stop({ keepsBroadcast: true });
  await answerEnd(false);
  assert.equal(publisher.state, "ending");
  await answerEnd(true);
  assert.deepEqual([publisher.state, cluster.offers.length, cluster.pendingEnds.length], ["ended", 1, 0]);
});

test("a publisher is live only while its reports arrive, and keeps its session without them", async (context) => {
  const { publisher, cluster, advanceTime } = await startPublisher(context);
  cluster.canReport = false;
  await advanceTime(5500);
  assert.deepEqual([publisher.state, publisher.getStatus().isUnconfirmed], ["reconnecting", true]);
  cluster.canReport = true;
  await advanceTime(1500);
  assert.deepEqual([publisher.state, publisher.getStatus().isUnconfirmed, cluster.offers.length], ["live", false, 1]);
});

test("the audience is unknown while no router answers", async (context) => {
  const { publisher, cluster, advanceTime } = await startPublisher(context);
  assert.deepEqual([publisher.getStatus().viewerCount, publisher.getStatus().canDeliver], [7, true]);
  cluster.hasRouter = false;
  await advanceTime(10_000);
  assert.deepEqual([publisher.state, publisher.getStatus().viewerCount, publisher.getStatus().canDeliver], ["live", undefined, undefined]);
});

test("a start that names a broadcast opens no other one after its idle timeout", async (context) => {
  const { publisher, cluster, advanceTime } = await startPublisher(context);
  cluster.report = { live: false, broadcast_id: undefined, refusal: "timed_out: the broadcast has ended" };
  publisher.start(new MediaStream(), { broadcastID: publisher.getStatus().broadcastID });
  await advanceTime(5000);
  assert.deepEqual([publisher.state, cluster.offers], ["ended", [{}, { broadcast_id: "broadcast1" }]]);
});

/** Returns the result of findEndpoint for nodes that answer after the given delays, and the time that it took. */
async function runSearch(context: TestContext, delaysMs: Record<string, number>): Promise<[string, number]> {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(globalThis, "fetch", (url: string) => new Promise((resolve) => {
    if (url in delaysMs) setTimeout(() => resolve({ ok: delaysMs[url] > 0 }), delaysMs[url]);
  }));
  let [result, timeMs] = ["", 0];
  void findEndpoint(["home-1", "home-2"], [["far"], ["near"]]).then((url) => { result = url; });
  for (; !result && timeMs < 2000; timeMs += 10) {
    context.mock.timers.tick(10);
    await setImmediate();
  }
  return [result, timeMs];
}

for (const [name, delaysMs, expected] of [
  ["a silent node is replaced within its region", { "home-2": 100, near: 50, far: 60 }, ["home-2", 150]],
  ["the router's first node is preferred", { "home-1": 120, "home-2": 100 }, ["home-1", 120]],
  ["a slow uplink keeps the host in its region", { "home-1": 900, near: 1000, far: 1200 }, ["home-1", 900]],
  ["a silent region is left for the nearest", { near: 300, far: 350 }, ["near", 400]],
  ["a region whose nodes refuse hosts is left at once", { "home-1": 0, "home-2": 0, near: 300, far: 350 }, ["near", 300]],
] as const) {
  test(name, async (context) => assert.deepEqual(await runSearch(context, delaysMs), expected));
}
