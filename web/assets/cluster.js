// The cluster page: signing in, and polling the admin API.

import { fetchJSON, sendRequest, TokenError } from "./admin-api.js";
import { compareChannels, healthLabels, renderChannels, renderDetail } from "./channels.js";
import { createElement, getElement, setText, updateChildren } from "./dom.js";
import { hasFailed, isRoleUp, renderNodes } from "./nodes.js";
import { renderRegions } from "./regions.js";

/** @import { Channel, ClusterNode, Health, Region } from "./admin-api.js" */

const pollIntervalMs = 1000;

const filterInput = /** @type {HTMLInputElement} */ (getElement("filter"));
const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));
let selectedName = "";
/** @type {Channel[]} */
let listedChannels = [];
/** Identifies the newest poll. The answers to an older one may belong to another token or channel. */
let pollCount = 0;
/** The newest poll that has set what the page shows. */
let renderedPollNumber = 0;
/** The cluster records. It is undefined until an archiver or the archive's API has shown that. @type {boolean | undefined} */
let hasArchive;
let isDetectingArchive = false;

/**
 * @param {Channel[]} channels
 * @param {ClusterNode[]} nodes
 */
function renderSummary(channels, nodes) {
  /** @type {(title: string, value: number, note: string, className?: string) => HTMLElement} */
  const createCard = (title, value, note, className = "") => createElement("div", `card ${value ? className : ""}`,
    createElement("h2", "", title), createElement("p", "figure", value.toLocaleString()), createElement("small", "", note));
  /** @type {(state: Health["state"], note: string) => HTMLElement} */
  const createProblemCard = (state, note) =>
    createCard(`${healthLabels[state]} problems`, channels.filter((channel) => channel.health.state === state).length, note, state);
  /** @type {(field: "viewer_count" | "unstarted_viewer_count") => number} */
  const sumField = (field) => channels.reduce((sum, channel) => sum + channel[field], 0);
  updateChildren("summary", [
    createCard("Viewers", sumField("viewer_count"), `${sumField("unstarted_viewer_count").toLocaleString()} without a picture`),
    createCard("Live channels", channels.filter((channel) => channel.live).length, `of ${channels.length.toLocaleString()}`),
    createCard("Failed nodes", nodes.filter(hasFailed).length, `of ${nodes.length.toLocaleString()}`, "cluster"),
    createProblemCard("host", "Frames are missing or late"),
    createProblemCard("cluster", "Nodes fail or lag"),
    createProblemCard("network", "Only players report them"),
  ]);
}

/**
 * @param {string} className
 * @param {string} text
 */
function renderConnection(className, text) {
  Object.assign(getElement("connection"), { className: `badge ${className}`, hidden: false });
  setText("connection", text);
}

function renderChannelList() {
  renderChannels(listedChannels, filterInput.value, selectedName);
}

/**
 * The request may wait for a store, so no poll waits for it.
 * @param {ClusterNode[]} nodes
 */
function detectArchive(nodes) {
  if (isRoleUp(nodes, "archiver")) return void (hasArchive = true);
  if (hasArchive === false || isDetectingArchive) return;
  isDetectingArchive = true;
  // A control node without --archive-url answers 409, and one whose store fails a 5xx.
  sendRequest("GET", "/v1/archive/channels?limit=1").then(({ ok, status }) => (hasArchive = status === 409 ? false : ok || status >= 500 || hasArchive), console.warn)
    .finally(() => (isDetectingArchive = false));
}

async function fetchCluster() {
  /** @type {[{channels: Channel[]}, {nodes: ClusterNode[], current: boolean}]} */
  const [{ channels }, { nodes, current }] = await Promise.all([fetchJSON("/v1/channels"), fetchJSON("/v1/nodes")]);
  detectArchive(nodes);
  /** @type {Region[]} */
  const regions = nodes.some((node) => node.region) ? (await fetchJSON("/v1/regions")).regions : [];
  channels.sort(compareChannels);
  selectedName ||= channels[0]?.name ?? "";
  /** @type {Channel | undefined} */
  const selectedChannel = selectedName ? await fetchJSON(`/v1/channels/${selectedName}`) : undefined;
  return { channels, nodes, regions, current, selectedChannel };
}

/** @param {Awaited<ReturnType<fetchCluster>>} cluster */
function renderCluster({ channels, nodes, regions, current, selectedChannel }) {
  renderSummary(channels, nodes);
  listedChannels = channels;
  renderChannelList();
  renderDetail(selectedChannel, nodes);
  renderNodes(nodes, Boolean(hasArchive));
  renderRegions(channels, nodes, regions);
  renderConnection(current ? "ok" : "cluster", current ? "etcd available" : "etcd unavailable");
  Object.assign(getElement("content"), { className: "", hidden: false });
}

async function pollCluster() {
  const pollNumber = ++pollCount;
  const hasToken = sessionStorage.getItem("token") !== null;
  getElement("login").hidden = hasToken;
  getElement("sign-out").hidden = !hasToken;
  if (!hasToken) {
    getElement("content").hidden = getElement("connection").hidden = true;
    renderedPollNumber = pollNumber;
    return;
  }
  if (getElement("connection").hidden) renderConnection("", "Connecting");
  const [result] = await Promise.allSettled([fetchCluster()]);
  // Each click starts a poll, so the newest may never reach its timeout.
  if (result.status === "rejected" && !(result.reason instanceof TokenError) && pollNumber > renderedPollNumber) {
    console.warn(result.reason);
    renderConnection("cluster", "No answer; data is old");
    getElement("content").className = "stale";
  }
  if (pollNumber !== pollCount) return;
  setTimeout(() => pollNumber === pollCount && pollCluster(), pollIntervalMs);
  if (result.status === "fulfilled") {
    renderedPollNumber = pollNumber;
    renderCluster(result.value);
  } else if (result.reason instanceof TokenError) {
    signOut(result.reason.message);
  }
}

/** @param {string} pastedText */
function signIn(pastedText) {
  sessionStorage.setItem("token", pastedText.replace(/^[\s\p{Quotation_Mark}\p{Cf}]+|[\s\p{Quotation_Mark}\p{Cf}]+$/gu, ""));
  tokenInput.value = "";
}

/** @param {string} message */
function signOut(message) {
  sessionStorage.removeItem("token");
  for (const id of ["summary", "missing-roles", "regions", "failed-nodes", "channels", "detail", "nodes"]) updateChildren(id, []);
  setText("login-error", message);
  pollCluster();
}

/** Takes the token from a link such as the one that `vaselka up` prints. A fragment is never sent to a server. */
function readTokenFromURL() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    signIn(token);
    history.replaceState(null, "", location.pathname);
  }
  pollCluster();
}

/** @param {string} name */
async function removeNode(name) {
  if (!confirm(`Remove ${name}? Do so only if it is stopped and will never return with its data.`)) return;
  const message = await sendRequest("DELETE", `/v1/nodes/${encodeURIComponent(name)}`)
    .then(async (response) => response.ok ? "" : (await response.json()).error).catch(String);
  setText("removal-error", message && `${name} was not removed: ${message}`);
}

/**
 * Calls handle with the data-name of the clicked descendant of an element.
 * @param {string} id
 * @param {(name: string) => unknown} handle
 */
function addItemListener(id, handle) {
  getElement(id).addEventListener("click", async ({ target }) => {
    const name = /** @type {Element} */ (target).closest("[data-name]")?.getAttribute("data-name");
    if (name) await handle(name);
    pollCluster();
  });
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(tokenInput.value);
  pollCluster();
});
getElement("sign-out").addEventListener("click", () => signOut(""));
addItemListener("channels", (name) => {
  selectedName = name;
  renderChannelList();
  getElement("detail").scrollIntoView({ block: "nearest" });
});
addItemListener("failed-nodes", removeNode);
filterInput.addEventListener("input", renderChannelList);
addEventListener("hashchange", readTokenFromURL);
readTokenFromURL();
