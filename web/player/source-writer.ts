// One MediaSource with one SourceBuffer, which accepts only one operation at a time.

export const { ManagedMediaSource } = globalThis as { ManagedMediaSource?: typeof MediaSource };
/** iPhones have only the managed kind. It is undefined in a browser without either. */
export const MediaSourceClass: typeof MediaSource | undefined = ManagedMediaSource ?? globalThis.MediaSource;

export class SourceWriter {
  /** Set once the browser has refused an operation, as it does for an unsupported codec. */
  error?: Error;

  #source = new MediaSourceClass!();
  #buffer?: SourceBuffer;
  #operations: ((buffer: SourceBuffer) => void)[] = [];
  #type;
  #handleUpdate;
  #isSuspended = false;

  /** Attaches a new source to video. handleUpdate is called when its buffered ranges may have changed. */
  constructor(video: HTMLVideoElement, codecs: string[], handleUpdate: () => void) {
    this.#handleUpdate = handleUpdate;
    const url = URL.createObjectURL(this.#source);
    this.#type = `video/mp4; codecs="${codecs.join()}"`;
    this.#source.addEventListener("sourceopen", () => {
      URL.revokeObjectURL(url);
      this.#runOperations();
    });
    this.#source.addEventListener("sourceclose", () => (this.error = new Error("the browser closed the media source")));
    // Without this, a ManagedMediaSource does not open.
    video.disableRemotePlayback = true;
    video.src = url;
  }

  /** Adds offsetSeconds to the timestamps of later data. */
  setTimestampOffset(offsetSeconds: number): void {
    this.#operations.push((buffer) => (buffer.timestampOffset = offsetSeconds));
  }

  /**
   * Announces a keyframe with which a track's timestamps jump. A browser that detects a jump of the audio by itself does so
   * after that keyframe, and drops the video up to the next one. WebKitGTK forgets initSection at a reset.
   */
  resetParser(initSection: Uint8Array<ArrayBuffer>): void {
    this.#operations.push((buffer) => buffer.abort());
    this.appendData(initSection);
  }

  appendData(data: Uint8Array<ArrayBuffer>): void {
    this.#operations.push((buffer) => buffer.appendBuffer(data));
    this.#runOperations();
  }

  removeBefore(time: number): void {
    this.#operations.push((buffer) => buffer.remove(0, time));
    this.#runOperations();
  }

  runAfterAppends(callback: () => void): void {
    this.#operations.push(callback);
    this.#runOperations();
  }

  /** While it is suspended, operations wait. */
  setSuspended(isSuspended: boolean): void {
    this.#isSuspended = isSuspended;
    this.#runOperations();
  }

  #runOperations(): void {
    if (this.#source.readyState !== "open" || this.error || this.#isSuspended) return;
    try {
      if (!this.#buffer) {
        // A browser may take a finite duration from the media, and then pause at the buffer's end as at that of a file.
        this.#source.duration = Infinity;
        this.#buffer = this.#source.addSourceBuffer(this.#type);
        this.#buffer.addEventListener("updateend", () => this.#runOperations());
        this.#buffer.addEventListener("updateend", this.#handleUpdate);
      }
      while (!this.#buffer.updating && this.#operations.length > 0) this.#operations.shift()!(this.#buffer);
    } catch (error) {
      this.error = error as Error;
    }
  }
}
