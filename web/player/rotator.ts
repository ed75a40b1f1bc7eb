// Rotates the element for WebKitGTK, whose Media Source Extensions ignore a track's matrix.

import { ManagedMediaSource } from "./source-writer.js";

/** Only WebKit has a ManagedMediaSource. Apple's ports have other decoders. */
export const ignoresRotation = ManagedMediaSource !== undefined && /Linux|BSD/.test(navigator.platform);

export class Rotator {
  #video;
  #degrees = 0;
  /** An animation overrides the page's styles, and leaves them as they were when it is cancelled. */
  #animation?: Animation;

  /** signal ends the observation of video. */
  constructor(video: HTMLVideoElement, signal: AbortSignal) {
    this.#video = video;
    const observer = new ResizeObserver(this.#applyRotation);
    observer.observe(video);
    video.addEventListener("resize", this.#applyRotation, { signal });
    signal.addEventListener("abort", () => observer.disconnect());
  }

  /** degrees is clockwise, and a multiple of 90. */
  setRotation(degrees: number): void {
    this.#degrees = degrees;
    this.#applyRotation();
  }

  #applyRotation = (): void => {
    this.#animation?.cancel();
    if (this.#degrees === 0) return;
    const { clientWidth, clientHeight, videoWidth, videoHeight } = this.#video;
    if (clientWidth * clientHeight * videoWidth * videoHeight === 0) return;
    const style: Keyframe = { rotate: `${this.#degrees}deg` };
    if (this.#degrees % 180 !== 0) {
      // The element is clipped to its picture, which is scaled to fit the unrotated box.
      const pictureScale = Math.min(clientWidth / videoWidth, clientHeight / videoHeight);
      style.objectFit = "contain";
      style.clipPath = `inset(${(clientHeight - pictureScale * videoHeight) / 2}px ${(clientWidth - pictureScale * videoWidth) / 2}px)`;
      style.scale = Math.min(clientWidth / videoHeight, clientHeight / videoWidth) / pictureScale;
    }
    this.#animation = this.#video.animate([style, style], { fill: "forwards" });
  };
}
