/** A phone that is held upright swaps width and height. */
const videoConstraints = { width: 1280, height: 720, frameRate: 30 };
/** The page plays no sound, so there is no echo, and cancelling it would only distort music. */
const audioConstraints = { echoCancellation: false };

const errorTexts: Record<string, string> = {
  NotAllowedError: "Allow this page to use the camera and the microphone, and then reload it.",
  NotFoundError: "This device has no camera or no microphone.",
  OverconstrainedError: "The camera is disconnected. Connect it again, or switch to another one.",
  NotReadableError: "Another app is using the camera. Close it, and then reload this page.",
};

/** Returns what the host can do about a failure of Camera. */
export function describeCameraError(error: Error): string {
  if (!isSecureContext) return "Browsers allow the camera only on an https:// page. Open this link with https://.";
  return errorTexts[error.name] ?? `The camera did not start: ${error.message}`;
}

/** Identifies a camera. A browser may give it another deviceId after a reload, but not another label. */
export interface CameraSelection {
  label: string;
  deviceId?: string;
  facingMode?: string;
}

/** The device's camera and microphone. */
export class Camera {
  readonly stream = new MediaStream();
  #deviceIDs: string[] = [];
  /** Those of the camera that was opened last. Only the host selects another, which may show what viewers must not see. */
  #settings: MediaTrackSettings = {};
  #isMuted = false;
  #selection?: CameraSelection;

  /** The first open prefers the camera of selection. */
  constructor(selection?: CameraSelection) {
    this.#selection = selection;
  }

  /** The camera that was opened last, or else the constructor's. */
  get selection(): CameraSelection | undefined {
    return this.#selection;
  }

  get canFlip(): boolean {
    return this.#deviceIDs.some((deviceID) => deviceID !== this.#settings.deviceId);
  }

  get facesHost(): boolean {
    return this.#settings.facingMode !== "environment";
  }

  get isMuted(): boolean {
    return this.#isMuted;
  }

  /** Reports whether the system has ended a track, as for a withdrawn permission or an unplugged device. */
  get hasEndedTrack(): boolean {
    return this.stream.getTracks().some((track) => track.readyState === "ended");
  }

  /** Reports whether the track of that kind delivers nothing, because the system has ended it or muted it, as for a call. */
  isInterrupted(kind: "audio" | "video"): boolean {
    return this.stream.getTracks().some((track) => track.kind === kind && (track.readyState === "ended" || track.muted));
  }

  /** Opens the tracks that are not running: both at first, and later any that the system has ended. */
  async open(): Promise<void> {
    const { deviceId } = this.#settings;
    const preference = { deviceId: this.#selection?.deviceId, facingMode: this.#selection?.facingMode ?? "user" };
    const video = { ...videoConstraints, ...deviceId ? { deviceId: { exact: deviceId } } : preference };
    if (this.stream.getTracks().length === 0) return this.#openTracks({ video, audio: audioConstraints });
    const isRunning = (kind: string) => this.stream.getTracks().some((track) => track.kind === kind && track.readyState === "live");
    // Neither device waits for the other.
    try {
      if (!isRunning("audio")) await this.#openTracks({ audio: audioConstraints });
    } finally {
      if (!isRunning("video")) await this.#openTracks({ video });
    }
  }

  /** Changes between a phone's front and back, which may have several cameras each, or else to the next camera. */
  async flip(): Promise<void> {
    const { facingMode, deviceId = "" } = this.#settings;
    const selection = facingMode
      ? { facingMode: facingMode === "user" ? "environment" : "user" }
      : { deviceId: { exact: this.#deviceIDs[(this.#deviceIDs.indexOf(deviceId) + 1) % this.#deviceIDs.length] } };
    // Most phones cannot run two cameras at once.
    this.stream.getVideoTracks()[0].stop();
    try {
      await this.#openTracks({ video: { ...videoConstraints, ...selection } });
    } catch {
      await this.open();
    }
  }

  setMuted(isMuted: boolean): void {
    this.#isMuted = isMuted;
    for (const track of this.stream.getAudioTracks()) track.enabled = !isMuted;
  }

  /** Replaces the tracks of the requested kinds. */
  async #openTracks(constraints: MediaStreamConstraints): Promise<void> {
    try {
      for (const track of (await navigator.mediaDevices.getUserMedia(constraints)).getTracks()) {
        for (const previous of this.stream.getTracks()) if (previous.kind === track.kind) this.stream.removeTrack(previous);
        this.stream.addTrack(track);
        if (track.kind !== "video") continue;
        this.#settings = track.getSettings();
        this.#selection = { label: track.label, deviceId: this.#settings.deviceId, facingMode: this.#settings.facingMode };
      }
      this.setMuted(this.#isMuted);
    } finally {
      // An insecure page has no mediaDevices, and a page without permission gets empty IDs.
      const devices = await navigator.mediaDevices?.enumerateDevices() ?? [];
      this.#deviceIDs = devices.filter((device) => device.kind === "videoinput" && device.deviceId).map((device) => device.deviceId);
    }
  }
}
