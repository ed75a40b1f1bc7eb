// The cluster page's nodes.

import { createElement, formatCount, getElement, updateChildren } from "./dom.js";

/** @import { ClusterNode } from "./admin-api.js" */

/** The class name and the label of each state. */
const stateBadges = { up: ["ok", "Up"], draining: ["host", "Draining"], unreachable: ["cluster", "Unreachable"], down: ["cluster", "Down"] };

/** What stops while no node of a role is up. A node that has drained leaves the list, so that alone would show no fault. */
const roleConsequences = {
  ingest: "hosts can publish only to an origin, without transcoding, SRT or the host page",
  origin: "no channel can be live",
  edge: "no viewer can play",
  router: "no viewer can join",
  archiver: "no show is being recorded",
};

/**
 * @param {ClusterNode[]} nodes
 * @param {string} role
 */
export function isRoleUp(nodes, role) {
  return nodes.some((node) => node.role === role && node.state === "up");
}

/**
 * @param {ClusterNode[]} nodes
 * @param {boolean} hasArchive
 */
function describeMissingRoles(nodes, hasArchive) {
  return Object.entries(roleConsequences).filter(([role]) => !isRoleUp(nodes, role) && (role !== "archiver" || hasArchive))
    .map(([role, consequence]) => `No ${role} node is up, so ${consequence}.`);
}

/** @param {ClusterNode} node */
export function hasFailed(node) {
  return node.state === "down" || node.state === "unreachable";
}

/** @param {ClusterNode} node */
function createNodeTile(node) {
  const [className, label] = stateBadges[node.state];
  const details = node.region ? [node.region, node.zone] : [node.zone];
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

/** @param {ClusterNode} node */
function createFailedNodeTile(node) {
  const tile = createNodeTile(node);
  if (node.state === "down") {
    const button = createElement("button", "link", "Remove");
    button.dataset.name = node.name;
    tile.lastElementChild?.append(" · ", button);
  }
  return tile;
}

/**
 * @param {ClusterNode[]} nodes
 * @param {boolean} hasArchive
 */
export function renderNodes(nodes, hasArchive) {
  const missingRoles = describeMissingRoles(nodes, hasArchive);
  getElement("failures").hidden = !nodes.some(hasFailed);
  getElement("missing-roles").hidden = missingRoles.length === 0;
  updateChildren("missing-roles", missingRoles.map((text) => createElement("p", "", text)));
  updateChildren("failed-nodes", nodes.filter(hasFailed).map(createFailedNodeTile));
  updateChildren("nodes", [...new Set(nodes.map((node) => node.role))].map((role) => createElement("div", "role",
    createElement("h3", "", role), createElement("div", "tiles", ...nodes.filter((node) => node.role === role).map(createNodeTile)))));
}
