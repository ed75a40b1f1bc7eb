import assert from "node:assert/strict";
import { test } from "node:test";

import { ElementController, maxLagSeconds, type MediaElement } from "../player/element-controller.js";

const stepSeconds = 0.025;

/** An element with unlimited media, whose picture stops for a fixed time at each seek and at each change of rate. */
class SimulatedElement implements MediaElement {
  buffered = { length: 1, start: () => 0, end: () => 1000 };
  readyState = 4;
  seeking = false;
  frozenSeconds = 0;
  seekCount = 0;
  #time = 0;
  #rate = 1;
  #pauseSeconds = 0;

  constructor(public costs: { seek: number; rate: number }) {}

  get currentTime() {
    return this.#time;
  }

  set currentTime(time) {
    assert.ok(time >= this.#time + 2 / 30, "a seek passes the frames that may be presented meanwhile");
    [this.#time, this.#pauseSeconds] = [time, this.costs.seek];
    this.seekCount++;
  }

  get playbackRate() {
    return this.#rate;
  }

  set playbackRate(rate) {
    [this.#rate, this.#pauseSeconds] = [rate, this.costs.rate];
  }

  advanceStep() {
    const pausedSeconds = Math.min(this.#pauseSeconds, stepSeconds);
    this.#pauseSeconds -= pausedSeconds;
    this.frozenSeconds += pausedSeconds;
    this.#time += this.#rate * (stepSeconds - pausedSeconds);
  }
}

function createSimulation(costs: SimulatedElement["costs"], isRateChangeCostly = false) {
  let now = 0;
  const [element, playhead] = [new SimulatedElement(costs), { time: 0, rate: 1, slackSeconds: 0 }];
  const controller = new ElementController(element, () => now, isRateChangeCostly);
  /** Returns the element's lag afterwards. */
  const playFor = (seconds: number, rate = 1) => {
    for (const endTime = now + seconds; now < endTime; now += stepSeconds) {
      controller.update(Object.assign(playhead, { rate }));
      element.advanceStep();
      playhead.time += rate * stepSeconds;
    }
    return playhead.time - element.currentTime;
  };
  return { element, playhead, playFor };
}

test("where a change of rate is free, a small lag needs no seek", () => {
  const { element, playhead, playFor } = createSimulation({ seek: 0.05, rate: 0 });
  playhead.time += maxLagSeconds;
  for (const rate of [1, 0.97, 1.1]) assert.ok(Math.abs(playFor(5, rate)) < 0.05);
  assert.equal(element.seekCount, 0);
});

test("an element that pauses at each change of rate does so twice, or never if that is known", () => {
  for (const [isKnown, maxFrozenSeconds] of [[false, 0.8], [true, 0]] as const) {
    const { element, playhead, playFor } = createSimulation({ seek: 0.05, rate: 0.28 }, isKnown);
    playhead.slackSeconds = 0.2;
    for (const rate of [0.97, 1, 0.97, 1, 0.97, 1]) assert.ok(playFor(5, rate) < maxLagSeconds + playhead.slackSeconds);
    assert.ok(element.frozenSeconds <= maxFrozenSeconds, `frozen for ${element.frozenSeconds} s`);
  }
});

test("one slow change of rate does not rule out later ones", () => {
  const { element, playFor } = createSimulation({ seek: 0.05, rate: 0.3 });
  playFor(0.1, 0.97);
  element.costs.rate = 0;
  assert.ok(Math.abs(playFor(20, 0.97)) < 0.05);
});

test("an element that has underflowed is restarted by one seek", () => {
  const { element, playFor } = createSimulation({ seek: 0, rate: 0 });
  element.readyState = 2;
  playFor(2 * stepSeconds);
  assert.equal(element.seekCount, 1);
});

test("seeks converge whatever they cost", () => {
  for (const seek of [0, 0.05, 0.17, 0.4, 0.9]) {
    const { element, playhead, playFor } = createSimulation({ seek, rate: 1 }, true);
    playhead.time += 2;
    assert.ok(playFor(20) <= maxLagSeconds, `the lag with a cost of ${seek} s`);
    assert.ok(element.seekCount <= 5, `${element.seekCount} seeks with a cost of ${seek} s`);
  }
});

/** Returns a controller whose element does not move by itself, and has buffered range. */
function createStoppedElement(currentTime: number, readyState: number, range: { start: number; end: number }) {
  let now = 0;
  const element = { buffered: { length: 1, start: () => range.start, end: () => range.end }, currentTime, readyState, playbackRate: 1, seeking: false };
  const controller = new ElementController(element, () => now, true);
  const updateAt = (time: number, playheadTime: number) => {
    now = time;
    controller.update({ time: playheadTime, rate: 1, slackSeconds: 0 });
    return element.currentTime;
  };
  return { controller, updateAt };
}

test("an element that does not skip to a late first frame gets a seek once its decoders exist", () => {
  for (const [start, needsSeek] of [[0.068, false], [0.084, true], [0.134, true], [0.401, true]] as const) {
    const { controller, updateAt } = createStoppedElement(0, 1, { start, end: 3 });
    controller.handleNewSource();
    assert.deepEqual([updateAt(5, 0.2), updateAt(5.9, 1.1), updateAt(6.1, 1.3) > start], [0, 0, needsSeek], `the first frame is at ${start} s`);
  }
});

test("a seek across the hole that a replacement left waits for media, and ends inside the buffered range", () => {
  const range = { start: 35.181, end: 35.251 };
  const { controller, updateAt } = createStoppedElement(35.047, 2, range);
  controller.handleReplacement(35.048);
  assert.equal(updateAt(0, 35.05), 35.047);
  range.end = 35.46;
  assert.ok(updateAt(0, 35.05) > range.start);
});

test("the seek after a replacement waits until its frame is buffered", () => {
  const range = { start: 60, end: 66.572 };
  const { controller, updateAt } = createStoppedElement(66.544, 2, range);
  controller.handleReplacement(64.369);
  assert.equal(updateAt(0, 64.5), 66.544);
  range.end = 66.7;
  assert.ok(updateAt(0, 64.5) > 66.544);
});
