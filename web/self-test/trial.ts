// Plays a channel in one way for a while, and describes what the element did.

const sampleIntervalMs = 250;

/** One way to play. */
export interface Client {
  /** Returns the capture date of the frame on the screen in Unix milliseconds, or undefined if the client does not tell. */
  getCaptureDate(): number | undefined;
  getErrorMessage(): string;
  stop(): void;
}

/** Uses the browser's own HLS client, which is Apple's on an iPhone. */
export function startNativeClient(video: HTMLVideoElement & { getStartDate?(): Date }, url: string): Client {
  let playError = "";
  video.src = url;
  video.play().catch((error: Error) => (playError = error.message));
  return {
    getCaptureDate: () => (video.getStartDate?.().getTime() ?? NaN) + 1000 * video.currentTime || undefined,
    getErrorMessage: () => (video.error ? `error ${video.error.code} ${video.error.message}` : playError),
    stop() {
      video.removeAttribute("src");
      video.load();
    },
  };
}

/** Returns the lines of a report. clockOffsetMs is the router's clock minus the device's. */
export async function observeClient(video: HTMLVideoElement, client: Client, durationMs: number, clockOffsetMs: number): Promise<string[]> {
  const [startTime, latenciesMs, heights] = [performance.now(), [] as number[], new Set<number>()];
  let [mediaTime, sampleTime, startupMs, stalledMs, stallCount, isStalled] = [0, startTime, 0, 0, 0, false];
  while (sampleTime < startTime + durationMs && !video.error) {
    await new Promise((resolve) => setTimeout(resolve, sampleIntervalMs));
    // A seek to the live edge moves the time too, before there is a picture.
    const [now, isMoving] = [performance.now(), video.currentTime !== mediaTime && video.readyState >= video.HAVE_CURRENT_DATA];
    if (isMoving) {
      startupMs ||= now - startTime;
      heights.add(video.videoHeight);
      const captureDate = client.getCaptureDate();
      if (captureDate) latenciesMs.push(Date.now() + clockOffsetMs - captureDate);
    } else if (startupMs) {
      stalledMs += now - sampleTime;
      if (!isStalled) stallCount++;
    }
    [mediaTime, sampleTime, isStalled] = [video.currentTime, now, !isMoving];
  }
  const errorMessage = client.getErrorMessage();
  client.stop();
  if (!startupMs) return [`did not play${errorMessage && `: ${errorMessage}`}`];
  const formatSeconds = (milliseconds: number) => `${(milliseconds / 1000).toFixed(1)} s`;
  latenciesMs.sort((a, b) => a - b);
  return [
    `played after ${formatSeconds(startupMs)}, at heights of ${[...heights].join(", ")} pixels`,
    latenciesMs.length
      ? `behind the camera: median ${formatSeconds(latenciesMs[latenciesMs.length >> 1])}, at most ${formatSeconds(latenciesMs.at(-1)!)}`
      : "behind the camera: unknown, because this client tells no dates",
    `stalls: ${stallCount}, for ${formatSeconds(stalledMs)}`,
    ...(errorMessage ? [`failed: ${errorMessage}`] : []),
  ];
}
