// The host page.

import { formatCount, getElement, setText } from "../assets/dom.js";
import { Publisher, type State, type Status } from "../publisher/index.js";
import { Camera, describeCameraError } from "./camera.js";
import { loadState, saveState } from "./saved-state.js";

const stateLabels: Record<State, string> = {
  idle: "Preview", connecting: "Connecting", live: "Live", reconnecting: "Reconnecting", ending: "Ending", ended: "Ended", refused: "Not live",
};
const refusalTexts: Record<string, string> = {
  unauthorized: "The key in this link is not valid. Ask for a new link.",
  unknown_channel: "There is no such channel. Check the link.",
  channel_suspended: "A moderator has suspended this channel. Viewers do not see you, and you cannot go live until that is lifted.",
  busy: "Another device is live on this channel. End the show there first.",
  unavailable: "This page sends nothing, but the end of the show is not confirmed. To end it, go live and end the show again.",
};
const renderIntervalMs = 250;
const reopenIntervalMs = 1000;

const preview = getElement("preview") as HTMLVideoElement;
const dialog = getElement("end-dialog") as HTMLDialogElement;
const savedState = loadState();
const camera = new Camera(savedState.camera);
// The prefix is that of a proxy before the router.
const [, pathPrefix = "", channel = ""] = /^((?:\/[^/]+)*?)\/host\/([^/]*)\/?$/.exec(location.pathname) ?? [];
const streamKey = new URLSearchParams(location.hash.slice(1)).get("key") ?? location.hash.slice(1);
let cameraNotice = "Waiting for the camera and the microphone…";
let isCameraBusy = false;
/** The broadcast from before a reload, until the page continues it. */
let interruptedBroadcastID = savedState.broadcastID;
/** The page offers to end this broadcast, until the host ends it or goes live. */
let { leftBroadcastID } = savedState;

function getButton(name: string): HTMLButtonElement {
  return getElement(`${name}-button`) as HTMLButtonElement;
}

function showText(id: string, text: string): void {
  setText(id, text);
  getElement(id).hidden = !text;
}

function isActive(state: State): boolean {
  return state === "connecting" || state === "live" || state === "reconnecting";
}

function selectNotice({ state, errorReason, errorMessage }: Status): string {
  if (state === "refused") return refusalTexts[errorReason] ?? `The show was stopped: ${errorMessage}`;
  if (state === "ending") return "Ending the show. Keep this page open until that is confirmed.";
  if (state === "ended" && errorReason === "ended") return "Your show was ended, but not from this page. Viewers no longer see you.";
  if (state === "ended" && errorReason === "timed_out") return "Your show ended while this page was away. Viewers no longer see you.";
  if (state === "idle" && interruptedBroadcastID) return "Your show is waiting, but this is another camera. Go live to continue with it.";
  if (state === "idle" && leftBroadcastID) return "Viewers may still be waiting for your show. Go live, or end it.";
  if (state === "ended") return "Your show has ended. Viewers no longer see you.";
  return state === "connecting" && errorMessage ? `Not live yet, and still trying (${errorMessage}).` : "";
}

function selectWarning({ state, isLate, isUnconfirmed, isStandby, canDeliver, isDeliveryUnknown, isServiceReachable }: Status): string {
  const hasCamera = !camera.isInterrupted("video");
  return [
    isActive(state) && !hasCamera && "Your camera has stopped, so viewers get no new picture.",
    isActive(state) && camera.isInterrupted("audio") && "Your microphone has stopped, so viewers get no sound.",
    (isUnconfirmed || isDeliveryUnknown) && "The service does not confirm your show. Viewers may not see you, so hold your next deal.",
    canDeliver === false && "The service cannot deliver your show. Viewers cannot see you, so hold your next deal.",
    isStandby && "Viewers see your backup stream. This camera takes over if that stops.",
    hasCamera && state === "reconnecting" && !isUnconfirmed && !isStandby &&
      `${isServiceReachable ? "The service is not receiving your show." : "No connection."} Viewers cannot see you, so hold your next deal.`,
    hasCamera && isLate && "Your connection is slow, and viewers see you late. Move to a better signal before the next deal.",
    isActive(state) && camera.isMuted && "Viewers cannot hear you.",
  ].filter(Boolean).join("\n");
}

function renderPage(publisher: Publisher): void {
  const status = publisher.getStatus();
  saveState({ ...interruptedBroadcastID ? savedState : { camera: camera.selection, broadcastID: status.broadcastID, leftBroadcastID }, isMuted: camera.isMuted });
  const isDoubtful = status.isUnconfirmed || status.isDeliveryUnknown;
  setText("state", status.isStandby ? "Standby" : isDoubtful ? "Unconfirmed" : stateLabels[status.state]);
  getElement("state").classList.toggle("undelivered", isDoubtful || status.canDeliver === false);
  getElement("state").dataset.state = status.state;
  showText("viewers", status.viewerCount === undefined ? "" : formatCount(status.viewerCount, "viewer"));
  showText("warning", selectWarning(status));
  showText("notice", cameraNotice || selectNotice(status));
  setText("live-button", isActive(status.state) ? "End show" : "Go live");
  getButton("live").classList.toggle("active", isActive(status.state));
  getButton("live").disabled = getButton("mute").disabled = Boolean(cameraNotice) && !isActive(status.state);
  getButton("live").disabled ||= status.state === "ending";
  getButton("end-left").hidden = !leftBroadcastID;
  getButton("end-left").disabled = Boolean(cameraNotice);
  if (!isActive(status.state) && !leftBroadcastID) dialog.close();
  getButton("mute").setAttribute("aria-pressed", String(camera.isMuted));
  getButton("flip").disabled = !camera.canFlip || isCameraBusy;
}

function goLive(publisher: Publisher): void {
  const broadcastID = interruptedBroadcastID;
  interruptedBroadcastID = leftBroadcastID = undefined;
  publisher.start(camera.stream, { broadcastID });
}

function endShow(publisher: Publisher): void {
  const broadcastID = leftBroadcastID;
  leftBroadcastID = undefined;
  // The start only names the broadcast. The stop follows before a session exists, so no media is sent.
  if (broadcastID) publisher.start(camera.stream, { broadcastID });
  void publisher.stop();
}

/** Runs one operation of the camera at a time, and passes its tracks on. */
async function updateCamera(publisher: Publisher, operation: "open" | "flip"): Promise<void> {
  if (isCameraBusy) return;
  isCameraBusy = true;
  try {
    await camera[operation]();
    [cameraNotice, preview.srcObject] = ["", camera.stream];
    preview.classList.toggle("mirrored", camera.facesHost);
    // Another camera may show what viewers must not see.
    if (interruptedBroadcastID && camera.selection?.label === savedState.camera?.label) goLive(publisher);
  } catch (error) {
    cameraNotice = describeCameraError(error as Error);
  }
  // One device may have opened although the other has not. A session that has just closed rejects the track.
  await Promise.allSettled(camera.stream.getTracks().filter((track) => track.readyState === "live").map((track) => publisher.replaceTrack(track)));
  isCameraBusy = false;
}

/** A hidden page loses its wake lock, without which the phone turns off during a show, and may lose its camera. */
function acquireDevices(publisher: Publisher): void {
  if (document.hidden) return;
  navigator.wakeLock?.request().catch(() => {}); // A battery saver may refuse it.
  void updateCamera(publisher, "open");
}

function startPage(publisher: Publisher): void {
  camera.setMuted(Boolean(savedState.isMuted));
  getButton("live").onclick = () => (isActive(publisher.state) ? dialog.showModal() : goLive(publisher));
  getButton("end-left").onclick = () => dialog.showModal();
  getButton("end").onclick = () => endShow(publisher);
  getButton("mute").onclick = () => camera.setMuted(!camera.isMuted);
  getButton("flip").onclick = () => updateCamera(publisher, "flip");
  document.addEventListener("visibilitychange", () => acquireDevices(publisher));
  document.addEventListener("click", () => renderPage(publisher));
  publisher.addEventListener("statechange", () => renderPage(publisher));
  setInterval(() => renderPage(publisher), renderIntervalMs);
  setInterval(() => camera.hasEndedTrack && !document.hidden && updateCamera(publisher, "open"), reopenIntervalMs);
  renderPage(publisher);
  acquireDevices(publisher);
}

document.title = `Host of ${channel} · Vaselka Live`;
setText("channel", channel);
addEventListener("hashchange", () => location.reload());
try {
  startPage(new Publisher({ url: `${pathPrefix}/host/${channel}`, streamKey }));
} catch {
  setText("state", stateLabels.refused);
  showText("notice", "This link is incomplete. A host's link ends with /host/CHANNEL#key=KEY.");
}
document.body.classList.add("loaded");
