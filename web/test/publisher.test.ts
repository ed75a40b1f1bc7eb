import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";

import { Publisher } from "../publisher/publisher.js";
import { type Continuation, Session } from "../publisher/session.js";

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
  const cluster = { offers: [] as Continuation[], pendingEnds: [] as { url: string; respond(response: Response): void }[] };
  let timeMs = 0;
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(performance, "now", () => timeMs);
  context.mock.method(Session.prototype, "negotiate", async function (this: Session, _: MediaStream, continuation: Continuation) {
    cluster.offers.push(continuation);
    this.report = { live: true, broadcast_id: `broadcast${cluster.offers.length}`, delay_seconds: 0, draining: false, audience_token: "" };
  });
  context.mock.method(Session.prototype, "checkConnection", async function (this: Session) { return this.report !== undefined; });
  context.mock.method(Session.prototype, "updateReport", async () => {});
  context.mock.method(globalThis, "fetch", async (url: URL, { method }: RequestInit) => method === "DELETE"
    ? new Promise((respond) => cluster.pendingEnds.push({ url: String(url), respond }))
    : { ok: true, json: async () => ({ whip_urls: ["https://ingest/whip"] }) });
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
