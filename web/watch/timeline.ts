// The seek bar. The page loads this module, which includes the replay's player, when a viewer first needs it.

import { createElement, getElement, setText } from "../assets/dom.js";
import type { PlayerBase } from "../player/player.js";
import type { RecordingSummary } from "../player/replay/replay.js";
import { findAdjacentMarker, findNearMarker, formatOffset, roundThumbnailDate, selectDrawnMarkers } from "./timeline-rules.js";
import { addReplayElements } from "./timeline-view.js";

export { createReplayPlayback } from "../player/replay/index.js";

/** The recording is requested again after this time, and only while the bar is in use. */
const refreshIntervalMs = 10_000;
/** A missing recording is requested again that often, because one appears some seconds after its show's start. */
const maxRetryCount = 3;
const retryDelayMs = 2500;
/** A position this near to the end of a running show means live. */
const liveMarginMs = 5000;
const noticeDurationMs = 8000;
const keyStepMs = 10_000;
/** A seek by keyboard waits this long for the next key. */
const keyDelayMs = 300;
/** A pointer this near to a marker selects its deal. The thumb's center stays thumbPixels / 2 inside the bar. */
const snapPixels = 8;
const thumbPixels = 16;

// A seek by a script needs the styles of past deals too, and makes no Timeline.
addReplayElements();

export class Timeline {
  /** What the page tells the viewer besides the player's state, or "". */
  notice = "";
  #player;
  #bar = getElement("seek-bar") as HTMLInputElement;
  #image = getElement("preview-image") as HTMLImageElement;
  #recording?: RecordingSummary;
  /** When #recording was received, and when the newest request for it was made. */
  #receiptTime = 0;
  #requestTime = -Infinity;
  #request?: Promise<void>;
  /** The channel has no recording. */
  #isAbsent = false;
  #retryCount = 0;
  /** The show has ended or has not begun, as of the last render. */
  #isOver = false;
  /** The date that the viewer is choosing, or has chosen and does not see yet. */
  #chosenDate?: number;
  /** A drag may have begun before this module was loaded. */
  #isDragging = this.#bar.valueAsNumber < 1;
  #keyTimer?: number;
  /** The thumbnail to show, and the one that was requested last. */
  #imageURL = "";
  #requestedImageURL = "";
  /** The player has yet to accept a seek. */
  #isSeekPending = false;
  /** The viewer has used a button that disappears. */
  #needsFocus = false;

  constructor(player: PlayerBase) {
    this.#player = player;
    const bar = this.#bar;
    bar.oninput = () => {
      this.#isDragging = true;
      this.#chooseDate(this.#findDateAt(bar.valueAsNumber));
    };
    bar.onpointermove = ({ offsetX, buttons }) => buttons || this.#showPreview(this.#findDateAt((offsetX - thumbPixels / 2) / (bar.clientWidth - thumbPixels)));
    bar.onpointerleave = bar.onblur = () => this.#showPreview(undefined);
    // A drag that ends where it began, or that the browser takes over, has no change event.
    bar.onpointerup = bar.onpointercancel = () => this.#isDragging && this.#delaySeek();
    bar.onkeydown = (event) => this.#handleKey(event);
    this.#image.onload = this.#image.onerror = () => {
      this.#image.hidden = this.#image.naturalWidth === 0;
      this.#requestImage();
    };
    getElement("previous-deal-button").onclick = () => this.#seekToDeal(-1);
    getElement("next-deal-button").onclick = () => this.#seekToDeal(1);
    getElement("live-button").onclick = () => {
      player.returnToLive();
      this.#needsFocus = true;
    };
    getElement("replay-button").onclick = () => {
      this.#seek(this.#recording!.startDate);
      this.#needsFocus = true;
    };
  }

  /** Forgets the recording, after a change of the channel or of its show. */
  clear(): void {
    [this.#recording, this.#requestTime, this.#request, this.#isAbsent, this.#chosenDate] = [undefined, -Infinity, undefined, false, undefined];
    this.#retryCount = 0;
    getElement("markers").replaceChildren();
    this.#showPreview(undefined);
  }

  /** Resolves once the recording is recent, or known to be absent. */
  async refresh(): Promise<void> {
    if (performance.now() > this.#requestTime + refreshIntervalMs) {
      this.#requestTime = performance.now();
      const request: Promise<void> = (this.#request = this.#player.getRecording().catch(() => undefined).then((recording) => {
        if (request === this.#request) this.#adoptRecording(recording);
      }));
    }
    if (!this.#recording) await this.#request;
  }

  /** Plays the moment that the page's URL names. The default is the start of the newest broadcast. */
  async followLink(date: string | undefined, broadcastID: string | undefined): Promise<void> {
    try {
      // The plus sign of a zone that was not percent-encoded arrives as a space.
      await this.#player.seek(date?.replace(" ", "+") ?? 0, broadcastID);
    } catch {
      this.notice = "The recording in this link is not available.";
      setTimeout(() => (this.notice = ""), noticeDurationMs);
    }
  }

  /** Seeks to the bar's value, which may have been set before the recording was known. */
  async seekToValue(): Promise<void> {
    const fraction = this.#bar.valueAsNumber;
    await this.refresh();
    this.#seek(this.#findDateAt(fraction));
  }

  render(): void {
    const { state, isReplay, isSeeking } = this.#player.getStatus();
    const isOver = state === "ended" || state === "offline";
    if (!isReplay && state !== "connecting" && state !== "paused" && isOver !== this.#isOver) {
      this.#isOver = isOver;
      this.clear();
      if (isOver) void this.refresh();
    }
    if ((isReplay && state !== "paused" && !this.#recording?.isEnded) || (this.#isAbsent && this.#retryCount <= maxRetryCount)) void this.refresh();
    if (!isSeeking && !this.#isSeekPending && !this.#keyTimer && !this.#isDragging) this.#chosenDate = undefined;
    getElement("timeline").hidden = !isReplay && (this.#isAbsent || isOver || state === "missing" || state === "refused");
    getElement("replay-button").hidden = !isOver || !this.#recording;
    getElement("replay-controls").hidden = !isReplay;
    if (this.#needsFocus && state !== "connecting" && !this.#isSeekPending) {
      const successor = getElement(isOver ? "replay-button" : "seek-bar");
      successor.focus();
      this.#needsFocus = document.activeElement !== successor && !this.#isAbsent;
    }
    const recording = this.#recording;
    if (!recording) return;
    const [date, durationMs] = [this.#getDate(), this.#getEndDate() - recording.startDate];
    const [offset, duration] = [date - recording.startDate, durationMs].map(formatOffset);
    const deal = this.#chosenDate === undefined ? "" : recording.markers.find((marker) => marker.date === date)?.title ?? "";
    if (!this.#isDragging) this.#bar.valueAsNumber = (date - recording.startDate) / durationMs;
    // A screen reader would announce each second of a focused bar.
    if (document.activeElement !== this.#bar || this.#chosenDate !== undefined || !isReplay) {
      this.#bar.setAttribute("aria-valuetext", this.#meansLive(date) ? "Live" : `${offset} of ${duration}${deal && `, deal: ${deal}`}`);
    }
    getElement("timeline").style.setProperty("--position", this.#bar.value);
    getElement("markers").style.setProperty("--duration", String(durationMs));
    setText("position", `${offset} / ${duration}`);
    setText("live-button", recording.isEnded ? "Exit replay" : "Back to live");
    for (const [id, direction] of [["previous-deal-button", -1], ["next-deal-button", 1]] as const) {
      getElement(id).setAttribute("aria-disabled", String(!findAdjacentMarker(recording.markers, date, direction)));
    }
  }

  #adoptRecording(recording: RecordingSummary | undefined): void {
    // In the first seconds of a show, the newest recording is that of the previous one, or there is none.
    if (recording?.isEnded && !this.#isOver && !this.#player.getStatus().isReplay) recording = undefined;
    if (!recording && this.#retryCount++ < maxRetryCount) this.#requestTime = performance.now() + retryDelayMs - refreshIntervalMs;
    [this.#recording, this.#receiptTime, this.#isAbsent] = [recording, performance.now(), !recording];
    getElement("markers").replaceChildren(...(recording ? selectDrawnMarkers(recording) : []).map(({ date }) => {
      const marker = createElement("i", "");
      marker.style.setProperty("--offset", String(date - recording!.startDate));
      return marker;
    }));
    this.#chooseDate(this.#isDragging ? this.#findDateAt(this.#bar.valueAsNumber) : this.#chosenDate);
  }

  #getEndDate(): number {
    const { endDate, isEnded } = this.#recording!;
    return isEnded ? endDate : endDate + performance.now() - this.#receiptTime;
  }

  #getDate(): number {
    const { isReplay, captureDate } = this.#player.getStatus();
    return Math.min(this.#chosenDate ?? (isReplay ? captureDate ?? this.#recording!.startDate : Infinity), this.#getEndDate());
  }

  #meansLive(date: number): boolean {
    return !this.#recording!.isEnded && date > this.#getEndDate() - liveMarginMs;
  }

  #findDateAt(fraction: number): number | undefined {
    if (!this.#recording) return undefined;
    const { startDate, markers } = this.#recording;
    const durationMs = this.#getEndDate() - startDate;
    const date = startDate + Math.min(Math.max(fraction, 0), 1) * durationMs;
    return fraction <= 0 || fraction >= 1 ? date : findNearMarker(markers, date, (snapPixels * durationMs) / this.#bar.clientWidth)?.date ?? date;
  }

  #chooseDate(date: number | undefined): void {
    this.#chosenDate = date;
    if (this.#isDragging || this.#keyTimer) this.#showPreview(date);
    this.render();
  }

  #showPreview(date: number | undefined): void {
    const [preview, recording] = [getElement("preview"), this.#recording];
    preview.hidden = date === undefined || !recording;
    if (date === undefined || !recording) return;
    const marker = recording.markers.find((marker) => marker.date === date);
    preview.style.setProperty("--position", String((date - recording.startDate) / (this.#getEndDate() - recording.startDate)));
    setText("preview-time", this.#meansLive(date) ? "Live" : formatOffset(date - recording.startDate));
    setText("preview-title", marker?.title ?? "");
    // One image loads at a time, so that a drag across the bar does not delay the seek that ends it.
    this.#imageURL = recording.getThumbnailURL(marker?.date ?? roundThumbnailDate(recording, date));
    if (this.#image.complete) this.#requestImage();
  }

  #requestImage(): void {
    if (this.#requestedImageURL !== this.#imageURL) this.#image.src = this.#requestedImageURL = this.#imageURL;
  }

  #handleKey(event: KeyboardEvent): void {
    if (!this.#recording || event.altKey || event.ctrlKey || event.metaKey) return;
    const [date, { startDate, markers }] = [this.#getDate(), this.#recording];
    const dates: Record<string, number> = {
      ArrowLeft: date - keyStepMs, ArrowRight: date + keyStepMs, ArrowDown: date - keyStepMs, ArrowUp: date + keyStepMs, Home: startDate, End: Infinity,
      PageUp: findAdjacentMarker(markers, date, -1)?.date ?? date, PageDown: findAdjacentMarker(markers, date, 1)?.date ?? date,
    };
    if (!(event.key in dates)) return;
    event.preventDefault();
    if (dates[event.key] === date) return;
    this.#delaySeek();
    this.#chooseDate(Math.min(Math.max(dates[event.key], startDate), this.#getEndDate()));
  }

  #delaySeek(): void {
    clearTimeout(this.#keyTimer);
    this.#keyTimer = setTimeout(() => this.#seek(this.#chosenDate), keyDelayMs);
  }

  #seekToDeal(direction: -1 | 1): void {
    this.#seek(this.#recording && findAdjacentMarker(this.#recording.markers, this.#getDate(), direction)?.date);
  }

  #seek(date: number | undefined): void {
    clearTimeout(this.#keyTimer);
    [this.#keyTimer, this.#isDragging] = [undefined, false];
    this.#showPreview(undefined);
    if (date === undefined || !this.#recording) return;
    this.#chosenDate = date;
    this.#isSeekPending = !this.#meansLive(date);
    if (this.#isSeekPending) this.#player.seek(date).catch(() => this.#adoptRecording(undefined)).finally(() => (this.#isSeekPending = false));
    else this.#player.returnToLive();
    this.render();
  }
}
