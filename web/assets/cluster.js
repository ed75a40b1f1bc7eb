// The cluster page. It polls the admin API, whose messages docs/openapi.yaml describes.

import { createElement, getElement, setText } from "./dom.js";

/** @typedef {{state: "offline" | "ok" | "host" | "cluster" | "network", reason?: string}} Health */
/** @typedef {{has_encoder: boolean, ingest_bitrate: number, commit_delay_seconds: number, gap_count: number}} Writer */
/** @typedef {{name: string, role: string, parent?: string, viewer_count?: number, stale?: boolean, writer?: Writer}} TreeNode */
/** @typedef {{name: string, live: boolean, writer: string, stores: string[], viewer_count: number, health: Health, ladder?: {name: string}[], tree?: TreeNode[]}} Channel */
/** @typedef {{name: string, role: string, zone: string, url?: string, tls_url?: string, draining?: boolean, reporting: boolean, cpu_cores: number, channel_count: number, viewer_count: number}} ClusterNode */

const pollIntervalMs = 1000;
const maxRowCount = 200;
/** In the order in which channels are listed. */
const healthLabels = { cluster: "Cluster", host: "Host", network: "Network", ok: "Healthy", offline: "Offline" };
const healthOrder = Object.keys(healthLabels);

const filter = /** @type {HTMLInputElement} */ (getElement("filter"));
let selectedName = "";
let pollTimer = 0;

class UnauthorizedError extends Error {}

/** @param {string} path */
async function fetchJSON(path) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(5000) });
  if (response.status === 401) throw new UnauthorizedError();
  if (response.status === 404) return undefined;
  if (!response.ok) throw new Error(`GET ${path}: ${response.status}`);
  return response.json();
}

/**
 * @param {number} count
 * @param {string} noun
 */
function formatCount(count, noun) {
  return `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {Health} health */
function createHealthBadge(health) {
  const badge = createElement("span", `badge ${health.state}`, healthLabels[health.state]);
  badge.title = health.reason ?? "";
  return badge;
}

/**
 * Leaves equal content in place, so that focus, selection and scroll position survive a poll.
 * @param {string} id
 * @param {(Node | string)[]} children
 */
function updateChildren(id, children) {
  const element = getElement(id);
  const replacement = createElement("div", "", ...children);
  if (replacement.innerHTML !== element.innerHTML) element.replaceChildren(...replacement.childNodes);
}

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
  const edges = nodes.filter((node) => node.role === "edge");
  updateChildren("summary", [
    createCard("Viewers", channels.reduce((sum, channel) => sum + channel.viewer_count, 0), `on ${formatCount(edges.length, "edge")}`),
    createCard("Live channels", channels.filter((channel) => channel.live).length, `of ${channels.length.toLocaleString()}`),
    createProblemCard("host", "Frames do not reach origins"),
    createProblemCard("cluster", "Parts do not reach edges"),
    createProblemCard("network", "Only players stall"),
  ]);
}

/** @param {Channel[]} channels */
function renderChannels(channels) {
  const matches = channels.filter((channel) => channel.name.includes(filter.value.trim().toLowerCase()));
  updateChildren("channels", matches.slice(0, maxRowCount).map((channel) => {
    const row = createElement("tr", channel.name === selectedName ? "selected" : "",
      createElement("td", "", createElement("button", "", channel.name)),
      createElement("td", "", createHealthBadge(channel.health)),
      createElement("td", "number", channel.viewer_count.toLocaleString()),
      createElement("td", "", channel.writer || "–"));
    row.addEventListener("click", () => {
      selectedName = channel.name;
      poll();
    });
    return row;
  }));
  let note = matches.length > maxRowCount ? `The first ${maxRowCount} of ${formatCount(matches.length, "channel")}, problems first.` : "";
  if (channels.length === 0) note = "There are no channels. “vaselka channel create NAME” adds one.";
  setText("channel-note", note);
}

/**
 * @param {TreeNode[]} tree
 * @param {TreeNode} node
 * @returns {HTMLElement}
 */
function createBranch(tree, node) {
  const description = node.role === "edge" ? formatCount(node.viewer_count ?? 0, "viewer") : node.writer ? "writer" : node.role;
  const children = tree.filter((child) => child.parent === node.name).map((child) => createBranch(tree, child));
  return createElement("li", "", `${node.name} `, createElement("small", "", node.stale ? `${description}, stale` : description),
    createElement("ul", "", ...children));
}

/**
 * @param {Channel | undefined} channel
 * @param {ClusterNode[]} nodes
 */
function renderDetail(channel, nodes) {
  if (!channel) {
    updateChildren("detail", [createElement("p", "note", "Select a channel to see its writer, stores and fan-out tree.")]);
    return;
  }
  const tree = channel.tree ?? [];
  const writer = tree.find((node) => node.name === channel.writer)?.writer;
  const facts = {
    Encoder: writer && (writer.has_encoder ? `${(writer.ingest_bitrate / 1e6).toFixed(1)} Mbit/s` : "Not connected"),
    "Commit delay": writer && `${Math.round(writer.commit_delay_seconds * 1000)} ms`,
    "Lost segments": writer && writer.gap_count.toLocaleString(),
    Stores: channel.stores.join(", "),
    Rungs: channel.ladder?.map((rung) => rung.name).join(", "),
  };
  const roots = tree.filter((node) => !tree.some((parent) => parent.name === node.parent));
  updateChildren("detail", [
    createElement("div", "heading", createElement("strong", "", channel.name), createHealthBadge(channel.health)),
    createElement("p", "reason", channel.health.reason?.replace(/^the/, "The") ?? ""),
    createElement("dl", "facts", ...Object.entries(facts).map(([name, value]) =>
      createElement("div", "", createElement("dt", "", name), createElement("dd", "", value || "–")))),
    createElement("h2", "", "Fan-out tree"),
    createElement("ul", "tree", ...roots.map((root) => createBranch(tree, root))),
    createWatchLink(channel, nodes),
  ]);
}

/**
 * @param {Channel} channel
 * @param {ClusterNode[]} nodes
 */
function createWatchLink(channel, nodes) {
  const baseURL = nodes.filter((node) => node.role === "router").map((node) => node.url ?? node.tls_url).find(Boolean);
  if (!baseURL) return "";
  const link = createElement("a", "", "Open the watch page");
  Object.assign(link, { href: `${baseURL}/watch/${channel.name}`, target: "_blank" });
  return createElement("p", "note", link);
}

/** @param {ClusterNode} node */
function createNodeTile(node) {
  const [className, label] = node.draining ? ["host", "Draining"] : node.reporting ? ["ok", "Up"] : ["cluster", "Unreachable"];
  const details = [node.zone];
  if (node.reporting) {
    details.push(`${node.cpu_cores.toFixed(2)} cores`);
    if (node.role === "edge") details.push(formatCount(node.viewer_count, "connection"));
    if (node.role === "ingest") details.push(formatCount(node.channel_count, "host"));
    if (node.role === "relay") details.push(formatCount(node.channel_count, "channel"));
    if (node.role === "origin") details.push(`${node.channel_count} written`);
  }
  return createElement("div", "node", createElement("strong", "", node.name), createElement("span", `badge ${className}`, label),
    createElement("small", "", details.join(" · ")));
}

/** @param {ClusterNode[]} nodes */
function renderNodes(nodes) {
  updateChildren("nodes", [...new Set(nodes.map((node) => node.role))].map((role) => createElement("div", "role",
    createElement("h3", "", role), createElement("div", "", ...nodes.filter((node) => node.role === role).map(createNodeTile)))));
}

/**
 * @param {string} className
 * @param {string} text
 */
function renderConnection(className, text) {
  Object.assign(getElement("connection"), { className: `badge ${className}`, hidden: false });
  setText("connection", text);
}

async function refresh() {
  /** @type {[{channels: Channel[]}, {nodes: ClusterNode[], current: boolean}]} */
  const [{ channels }, { nodes, current }] = await Promise.all([fetchJSON("/v1/channels"), fetchJSON("/v1/nodes")]);
  channels.sort((a, b) => healthOrder.indexOf(a.health.state) - healthOrder.indexOf(b.health.state) || b.viewer_count - a.viewer_count);
  selectedName ||= channels[0]?.name ?? "";
  renderDetail(selectedName ? await fetchJSON(`/v1/channels/${selectedName}`) : undefined, nodes);
  renderSummary(channels, nodes);
  renderChannels(channels);
  renderNodes(nodes);
  renderConnection(current ? "ok" : "cluster", current ? "etcd available" : "etcd unavailable");
  getElement("content").hidden = false;
}

async function poll() {
  const hasToken = sessionStorage.getItem("token") !== null;
  getElement("login").hidden = hasToken;
  if (!hasToken) {
    getElement("content").hidden = getElement("connection").hidden = true;
    return;
  }
  try {
    await refresh();
  } catch (error) {
    if (error instanceof UnauthorizedError) {
      sessionStorage.removeItem("token");
      setText("login-error", "The token was refused.");
      return poll();
    }
    console.warn(error);
    renderConnection("cluster", "No answer; data is old");
  }
  clearTimeout(pollTimer);
  pollTimer = setTimeout(poll, pollIntervalMs);
}

/** Takes the token from a link such as the one that `vaselka up` prints. A fragment is never sent to a server. */
function readTokenFromURL() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname);
  }
  poll();
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", /** @type {HTMLInputElement} */ (getElement("token")).value.trim());
  poll();
});
filter.addEventListener("input", poll);
addEventListener("hashchange", readTokenFromURL);
readTokenFromURL();
