// Tells whether a viewer sees or hears a media element.

export class Activity {
  #video;
  #handleChange;
  /** The element's own `paused` is also true without a source, and after an error. */
  #isPausedByViewer = false;

  /** It plays each new source of video, and calls handleChange when isWatched may have changed, until signal aborts. */
  constructor(video: HTMLVideoElement, handleChange: () => void, signal: AbortSignal) {
    this.#video = video;
    this.#handleChange = handleChange;
    video.addEventListener("loadstart", () => this.#startElement(), { signal });
    video.addEventListener("play", () => this.#setPaused(false), { signal });
    video.addEventListener("pause", () => this.#setPaused(video.paused && !video.error && !video.ended), { signal });
    video.addEventListener("volumechange", handleChange, { signal });
    document.addEventListener("visibilitychange", handleChange, { signal });
  }

  get isVisible(): boolean {
    return !document.hidden || document.pictureInPictureElement === this.#video;
  }

  get isWatched(): boolean {
    return (this.isVisible || !this.#video.muted) && !this.#isPausedByViewer;
  }

  /** A pause ends with its channel, or with the access to it. */
  clearPause(): void {
    this.#isPausedByViewer = false;
  }

  /** An element without a source is always paused, so it would report no change. */
  setPaused(isPaused: boolean): void {
    if (isPaused) this.#video.pause();
    else if (this.#video.src) this.#startElement();
    this.#setPaused(isPaused);
  }

  #setPaused(isPaused: boolean): void {
    this.#isPausedByViewer = isPaused;
    this.#handleChange();
  }

  /** A browser may refuse sound before the first gesture, and even a silent picture when it saves power. */
  #startElement(): void {
    this.#video.play().catch((error: Error) => {
      if (error.name !== "NotAllowedError") return;
      if (this.#video.muted) return this.#setPaused(true);
      this.#video.muted = true;
      this.#startElement();
    });
  }
}
