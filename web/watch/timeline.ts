// The seek bar. The page loads this module, which includes the replay's player, when a viewer first needs it.

import { createElement, getElement, setText } from "../assets/dom.js";
import type { PlayerBase } from "../player/player.js";
import { RefusalError } from "../player/replay/recording.js";
import type { RecordingSummary } from "../player/replay/replay.js";
import { findAdjacentMarker, findNearMarker, formatOffset, hasModeratorToken, roundThumbnailDate, selectDrawnMarkers } from "./timeline-rules.js";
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
const unavailableNotice = "The replay is not available.";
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
  get notice(): string {
    // The player's own notice gives the cause.
    if (this.#player.state === "refused" || this.#player.state === "missing") return "";
    return performance.now() < this.#notice.expiryTime ? this.#notice.text : this.#hasNewerShow ? "A new show is live." : "";
  }

  #notice = { text: "", expiryTime: 0 };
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
  /** The player has been in a replay, paused or disconnected since the last request, so the channel may have another show. */
  #mayBeOutdated = false;
  /** The player's last replay has ended, and the recording has not been confirmed since. */
  #followsReplay = false;
  /** Another broadcast is running than the one that is being replayed. */
  #hasNewerShow = false;
  /** The date that the viewer is choosing, or has chosen and does not see yet. */
  #chosenDate?: number;
  /** A drag may have begun before this module was loaded. */
  #isDragging = this.#bar.valueAsNumber < 1;
  #keyTimer?: number;
  /** The date of the last seek, and when it was made. */
  #lastSeek = { date: 0, time: -Infinity };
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
      const url = new URL(location.href);
      for (const name of ["date", "broadcast"]) url.searchParams.delete(name);
      history.replaceState(null, "", url);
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
    [this.#retryCount, this.#hasNewerShow, this.#mayBeOutdated, this.#followsReplay] = [0, false, false, false];
    getElement("markers").replaceChildren();
    this.#showPreview(undefined);
  }

  /** Resolves once the recording is recent, or known to be absent. */
  async refresh(): Promise<void> {
    if (performance.now() > this.#requestTime + refreshIntervalMs) {
      this.#requestTime = performance.now();
      // Only a refusal shows that there is no recording.
      const request: Promise<void> = (this.#request = this.#player.getRecording().then(
        (recording) => void (request === this.#request && this.#adoptRecording(recording)),
        (error) => void (request === this.#request && error instanceof RefusalError && this.#adoptRecording(undefined))));
      if (this.#recording?.isEnded && this.#player.getStatus().isReplay) this.#detectNewerShow(request);
    }
    if (!this.#recording) await this.#request;
  }

  /** Plays the moment that the page's URL names. The default is the start of the newest broadcast. */
  async followLink(date: string | undefined, broadcastID: string | undefined): Promise<void> {
    try {
      // The plus sign of a zone that was not percent-encoded arrives as a space.
      await this.#player.seek(date?.replace(" ", "+") ?? 0, broadcastID);
    } catch {
      this.#showNotice("The recording in this link is not available.");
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
    const isOver = state === "ended" || state === "offline" || (state === "refused" && hasModeratorToken(location.search));
    this.#followShow(isOver);
    const isMissing = this.#isAbsent ? this.#retryCount <= maxRetryCount : isOver && !this.#recording;
    if (state !== "paused" && (isReplay || isMissing)) void this.refresh();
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
    if (!recording) {
      if (this.#isDragging) return;
      this.#bar.valueAsNumber = 1;
      this.#bar.setAttribute("aria-valuetext", "Live");
      return getElement("timeline").style.setProperty("--position", "1");
    }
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
    setText("live-button", recording.isEnded && !this.#hasNewerShow ? "Exit replay" : "Back to live");
    for (const [id, direction] of [["previous-deal-button", -1], ["next-deal-button", 1]] as const) {
      getElement(id).setAttribute("aria-disabled", String(!findAdjacentMarker(recording.markers, date, direction)));
    }
  }

  /** Keeps the recording that of the show which the player has. */
  #followShow(isOver: boolean): void {
    const { state, isReplay, isReconnecting } = this.#player.getStatus();
    if (isReplay) return void ([this.#mayBeOutdated, this.#followsReplay] = [true, true]);
    const [mayBeOutdated, followsReplay] = [this.#mayBeOutdated, this.#followsReplay];
    const isRefused = !isOver && (state === "missing" || state === "refused");
    const isKnown = state !== "connecting" && state !== "paused" && !isReconnecting;
    const hasEndedRecording = this.#recording?.isEnded && !isOver && state !== "paused";
    if (hasEndedRecording || (isRefused && this.#recording) || (isKnown && isOver !== this.#isOver)) this.clear();
    this.#hasNewerShow = false;
    [this.#mayBeOutdated, this.#followsReplay] = [!isKnown && (mayBeOutdated || Boolean(this.#recording)), followsReplay && !isRefused];
    if (!isKnown) return;
    this.#isOver = isOver;
    if (!mayBeOutdated || isRefused) return;
    this.#requestTime = -Infinity;
    void this.refresh();
  }

  #detectNewerShow(request: Promise<void>): void {
    this.#player.getRecording("latest").then(({ isEnded, broadcastID }) => {
      if (request === this.#request) this.#hasNewerShow = !isEnded && broadcastID !== this.#recording?.broadcastID;
    }, () => {}); // The next refresh repeats it.
  }

  #showNotice(text: string): void {
    this.#notice = { text, expiryTime: performance.now() + noticeDurationMs };
  }

  #adoptRecording(recording: RecordingSummary | undefined): void {
    const { isReplay } = this.#player.getStatus();
    if (!recording && this.#followsReplay && this.#isOver && !isReplay) this.#showNotice(unavailableNotice);
    if (isReplay && recording?.isEnded && this.#recording?.isEnded === false) this.#showNotice("The live show has ended. This is its replay.");
    this.#followsReplay &&= isReplay;
    // In the first seconds of a show, the newest recording is that of the previous one, or there is none.
    if (recording?.isEnded && !this.#isOver && !isReplay) recording = undefined;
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
    // A paused replay does not refresh the recording, whose show may end meanwhile.
    return isEnded ? endDate : endDate + Math.min(performance.now() - this.#receiptTime, this.#followsReplay ? refreshIntervalMs : Infinity);
  }

  #getDate(): number {
    const { isReplay, captureDate } = this.#player.getStatus();
    return Math.min(this.#chosenDate ?? (isReplay ? captureDate ?? this.#recording!.startDate : Infinity), this.#getEndDate());
  }

  /** A seek into the host's absence plays from its end. A further step back starts from the seek's date, or it would never cross that gap. */
  #getRewindDate(): number {
    const elapsedMs = performance.now() - this.#lastSeek.time;
    return Math.min(this.#getDate(), this.#chosenDate === undefined && this.#followsReplay && elapsedMs < keyStepMs ? this.#lastSeek.date + elapsedMs : Infinity);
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
    if (event.key === " ") return this.#player.setPaused(this.#player.state !== "paused");
    if (!this.#recording || event.altKey || event.ctrlKey || event.metaKey) return;
    const [date, rewindDate, { startDate, markers }] = [this.#getDate(), this.#getRewindDate(), this.#recording];
    const dates: Record<string, number> = {
      ArrowLeft: rewindDate - keyStepMs, ArrowRight: date + keyStepMs, ArrowDown: rewindDate - keyStepMs, ArrowUp: date + keyStepMs, Home: startDate, End: Infinity,
      PageUp: findAdjacentMarker(markers, rewindDate, -1)?.date ?? date, PageDown: findAdjacentMarker(markers, date, 1)?.date ?? date,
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
    this.#seek(this.#recording && findAdjacentMarker(this.#recording.markers, direction < 0 ? this.#getRewindDate() : this.#getDate(), direction)?.date);
  }

  #seek(date: number | undefined): void {
    clearTimeout(this.#keyTimer);
    [this.#keyTimer, this.#isDragging] = [undefined, false];
    this.#showPreview(undefined);
    if (date === undefined || !this.#recording) return;
    [this.#chosenDate, this.#lastSeek] = [date, { date, time: performance.now() }];
    this.#isSeekPending = !this.#meansLive(date);
    const handleFailure = () => {
      this.#showNotice(unavailableNotice);
      this.#adoptRecording(undefined);
    };
    if (this.#isSeekPending) this.#player.seek(date, this.#recording.broadcastID).catch(handleFailure).finally(() => (this.#isSeekPending = false));
    else this.#player.returnToLive();
    this.render();
  }
}
