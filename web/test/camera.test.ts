import assert from "node:assert/strict";
import { test } from "node:test";

import { Camera } from "../host/camera.js";

class FakeTrack {
  readyState = "live";
  readonly kind: string;
  readonly deviceID: string;

  constructor(kind: string, deviceID: string) {
    [this.kind, this.deviceID] = [kind, deviceID];
  }

  getSettings = () => (this.readyState === "live" ? { deviceId: this.deviceID } : {});
  stop = () => void (this.readyState = "ended");
}

class FakeStream {
  #tracks: FakeTrack[];

  constructor(tracks: FakeTrack[] = []) {
    this.#tracks = tracks;
  }

  getTracks = () => [...this.#tracks];
  getVideoTracks = () => this.#tracks.filter((track) => track.kind === "video");
  getAudioTracks = () => this.#tracks.filter((track) => track.kind === "audio");
  addTrack = (track: FakeTrack) => this.#tracks.push(track);
  removeTrack = (track: FakeTrack) => this.#tracks.splice(this.#tracks.indexOf(track), 1);
}

/** Opens the first of two cameras, and then unplugs it with its microphone. Like a browser, the fake obeys only an exact ID. */
async function openAndUnplugCamera() {
  const deviceIDs = ["webcam", "laptop"];
  const mediaDevices = {
    enumerateDevices: async () => deviceIDs.map((deviceId) => ({ kind: "videoinput", deviceId })),
    getUserMedia: async ({ video, audio }: { video?: { deviceId?: { exact: string } }; audio?: object }) => {
      const deviceID = video?.deviceId?.exact ?? deviceIDs[0];
      if (!deviceIDs.includes(deviceID)) throw Object.assign(new Error(), { name: "OverconstrainedError" });
      return new FakeStream([...video ? [new FakeTrack("video", deviceID)] : [], ...audio ? [new FakeTrack("audio", "")] : []]);
    },
  };
  Object.defineProperty(globalThis, "navigator", { value: { mediaDevices }, configurable: true });
  Object.assign(globalThis, { MediaStream: FakeStream });
  const camera = new Camera();
  await camera.open();
  deviceIDs.shift();
  for (const track of camera.stream.getTracks()) track.stop();
  await assert.rejects(camera.open());
  return { camera, deviceIDs, getDeviceID: () => camera.stream.getVideoTracks()[0].getSettings().deviceId };
}

test("an unplugged camera is not replaced by another, and returns when it is plugged in", async () => {
  const { camera, deviceIDs, getDeviceID } = await openAndUnplugCamera();
  assert.deepEqual([camera.isInterrupted("video"), camera.isInterrupted("audio")], [true, false]);
  deviceIDs.push("webcam");
  await camera.open();
  assert.equal(getDeviceID(), "webcam");
});

test("the host can switch from an unplugged camera to the only other one", async () => {
  const { camera, getDeviceID } = await openAndUnplugCamera();
  assert.ok(camera.canFlip);
  await camera.flip();
  assert.equal(getDeviceID(), "laptop");
  assert.ok(!camera.canFlip);
});
