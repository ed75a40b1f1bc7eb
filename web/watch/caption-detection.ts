// The only caption code in the page itself, which loads the rest once a part has captions.

import type { AppendedPart } from "../player/media-buffer.js";

interface PartReceiver {
  addPart(part: AppendedPart): void;
}

/** The start of an SEI message with caption data (ATSC A/53 part 4, section 6.2.3). */
const embeddedPrefix = [0xb5, 0, 0x31, 0x47, 0x41, 0x39, 0x34, 3];
const retryDelayMs = 5000;

/** It is also true for caption data that is only padding. */
export function mayHaveCaptions(data: Uint8Array): boolean {
  if (String.fromCharCode(...data.subarray(4, 8)) === "emsg") return true;
  for (let start = -1; (start = data.indexOf(embeddedPrefix[0], start + 1)) >= 0;) {
    if (embeddedPrefix.every((byte, index) => data[start + index] === byte)) return true;
  }
  return false;
}

/** Passes video's parts, from the first that may have captions, to the result of loadReceiver. */
export function detectCaptions(video: EventTarget, loadReceiver: (failureCount: number) => Promise<PartReceiver>): void {
  let receiver: Promise<PartReceiver> | undefined;
  let failureCount = 0;
  video.addEventListener("vaselka-part", (event) => {
    const part = (event as CustomEvent<AppendedPart>).detail;
    if (!receiver && mayHaveCaptions(part.data)) (receiver = loadReceiver(failureCount++)).catch(() => setTimeout(() => (receiver = undefined), retryDelayMs));
    receiver?.then((loaded) => loaded.addPart(part), () => {});
  });
}
