// Runs before the host page. It burns the clock into the camera's pictures, and routes connections through the shaper.
{
  /** @type {{serverAddress: string, captureTimes: number[], connections: RTCPeerConnection[]}} */
  const phone = { serverAddress: "127.0.0.1", captureTimes: [], connections: [] };
  // Only Chromium has these classes, so TypeScript does not declare them.
  const { MediaStreamTrackProcessor, MediaStreamTrackGenerator } = /** @type {any} */ (Object.assign(globalThis, { phone }));
  const clockBitCount = 16;

  /** @param {MediaStreamTrack} track */
  const burnClock = (track) => {
    const generator = new MediaStreamTrackGenerator({ kind: "video" });
    let clockOffsetMs = Infinity;
    new MediaStreamTrackProcessor({ track, maxBufferSize: 3 }).readable.pipeThrough(new TransformStream({
      /** @param {VideoFrame} frame */
      async transform(frame, controller) {
        const { timestamp, displayWidth: width, displayHeight: height } = frame;
        clockOffsetMs = Math.min(clockOffsetMs, Date.now() - timestamp / 1000);
        const hundredths = Math.round((timestamp / 1000 + clockOffsetMs) / 10) % 2 ** clockBitCount;
        phone.captureTimes.push(Math.round(timestamp / 1000 + clockOffsetMs));
        const pixels = new Uint8Array(frame.allocationSize());
        await frame.copyTo(pixels);
        frame.close();
        for (let column = 0; column < width; column++) pixels[column] = (hundredths >> Math.floor(clockBitCount * column / width)) & 1 ? 235 : 16;
        for (let row = 1; row < height / 8; row++) pixels.copyWithin(row * width, 0, width);
        for (const chromaStart of [width * height, 1.25 * width * height]) pixels.fill(128, chromaStart, chromaStart + width / 2 * Math.ceil(height / 16));
        controller.enqueue(new VideoFrame(pixels, { format: "I420", codedWidth: width, codedHeight: height, timestamp }));
      },
    })).pipeTo(generator.writable);
    return Object.assign(generator, { getSettings: () => track.getSettings() });
  };

  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = async (constraints) => {
    const stream = await getUserMedia({ ...constraints, video: /** @type {MediaTrackConstraints} */ ({ resizeMode: "none" }) });
    return new MediaStream([...stream.getVideoTracks().map(burnClock), ...stream.getAudioTracks()]);
  };

  /** @param {unknown} text */
  const translateAddresses = (text) => String(text).replaceAll("127.0.0.1", phone.serverAddress);
  const fetchDirectly = fetch;
  globalThis.fetch = (url, options) => fetchDirectly(translateAddresses(url), options);
  globalThis.RTCPeerConnection = class extends RTCPeerConnection {
    /** @param {RTCSessionDescriptionInit} description */
    setRemoteDescription({ type, sdp }) {
      phone.connections.push(this);
      return super.setRemoteDescription({ type, sdp: translateAddresses(sdp) });
    }
  };
}
