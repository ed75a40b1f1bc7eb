import assert from "node:assert/strict";
import { test } from "node:test";

import { type ListedCue, retainRevisions } from "../player/core/index.js";
import { selectCues } from "../player/cues.js";

const deal: ListedCue = {
  id: "shirt", firstStartDate: 10000, startDate: 10000, plannedEndDate: 70000, endDate: 70000, endReason: "", attributes: { price: "29" },
};

test("a cue opens on its frame, with its whole duration", () => {
  assert.deepEqual(selectCues([deal], 9990, 12000), []);
  assert.equal(selectCues([deal], 10000, 12000)[0].remainingSeconds, 60);
});

test("viewers with different latencies have the same countdown, and a stalled one too", () => {
  for (const frameDate of [39000, 37500, 5000]) assert.equal(selectCues([deal], frameDate, 40000)[0].remainingSeconds, 33);
  for (const frameDate of [72000, 5000]) assert.deepEqual(selectCues([deal], frameDate, 73000), []);
});

test("an update replaces its revision on one frame", () => {
  const listed = [{ ...deal, endDate: 30000, endReason: "updated" }, { ...deal, startDate: 30000, attributes: { price: "24" } }];
  const listPrices = (frameDate: number) => selectCues(listed, frameDate, frameDate + 2000).map((cue) => cue.attributes.price);
  assert.deepEqual([listPrices(29999), listPrices(30000)], [["29"], ["24"]]);
});

test("the oldest listed revision of an auction stands for those that the playlist has dropped", () => {
  const listed = [{ ...deal, startDate: 30000, endDate: 30200, endReason: "updated" }, { ...deal, startDate: 30200, attributes: { price: "31" } }];
  const listPrices = (frameDate: number) => selectCues(listed, frameDate, frameDate + 2000).map((cue) => cue.attributes.price);
  assert.deepEqual([9999, 29000, 30000, 30200].map(listPrices), [[], [undefined], ["29"], ["31"]]);
  const titled = listed.map((cue) => ({ ...cue, attributes: { ...cue.attributes, title: "Shirt" } }));
  assert.deepEqual(selectCues(titled, 29000, 31000)[0].attributes, { title: "Shirt" });
});

test("a price keeps its frame after the playlist has dropped its revision", () => {
  const buildRevision = (price: number) => ({ ...deal, startDate: 20000 + 200 * price, attributes: { price: `${price}` } });
  const listRevisions = (price: number) => [{ ...buildRevision(price - 1), endDate: 20000 + 200 * price, endReason: "updated" }, buildRevision(price)];
  let known: ListedCue[] = [];
  for (let price = 1; price <= 40; price++) known = retainRevisions(known, listRevisions(price), 200);
  assert.equal(known.length, 17);
  assert.deepEqual([25100, 26100].map((frameDate) => selectCues(known, frameDate, 28000)[0].attributes.price), ["25", "30"]);
  assert.deepEqual(retainRevisions(known, listRevisions(56), 3200), listRevisions(56));
  const restarted = [{ ...deal, firstStartDate: 29000, startDate: 29000 }];
  assert.deepEqual(retainRevisions(known, restarted, 1000), restarted);

  // On a slow link, each playlist follows two revisions that none has listed.
  for (let price = 44; price <= 80; price += 4) known = retainRevisions(known, listRevisions(price), 800);
  const listPrices = (framePrice: number) => selectCues(known, 20000 + 200 * framePrice, 36000).map((cue) => cue.attributes.price).join();
  assert.deepEqual([65, 66, 67, 68, 70, 78, 79, 80].map(listPrices), ["64", "64", "67", "68", "68", "76", "79", "80"]);
  assert.equal(known.length, 9);
});

test("a cue that sold out stays briefly, and a withdrawn one does not", () => {
  const selectEnded = (endReason: string, frameDate: number) =>
    selectCues([{ ...deal, endDate: 30000, endReason }], frameDate, frameDate + 2000).map((cue) => cue.isSoldOut);
  assert.deepEqual([29000, 31000, 40000].map((frameDate) => selectEnded("sold-out", frameDate)), [[false], [true], []]);
  assert.deepEqual(selectEnded("withdrawn", 31000), []);
});
