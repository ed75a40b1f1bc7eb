// The cluster page's regions.

import { createElement, getElement, updateChildren } from "./dom.js";
import { hasFailed } from "./nodes.js";

/** @import { Channel, ClusterNode, Region } from "./admin-api.js" */

/**
 * Returns the class name and the label of a region's badge.
 * @param {ClusterNode[]} nodes
 * @param {Region | undefined} region
 */
function describeState(nodes, region) {
  if (region?.drained) return ["host", region.node_count > 0 ? "Draining" : "Drained"];
  if (nodes.every(hasFailed)) return ["cluster", "Lost"];
  if (nodes.some(hasFailed)) return ["host", "Degraded"];
  return nodes.some((node) => node.state === "draining") ? ["host", "Draining"] : ["ok", "Up"];
}

/**
 * @param {string} name
 * @param {Channel[]} channels
 * @param {ClusterNode[]} allNodes
 * @param {Region[]} regions
 */
function createRegionTile(name, channels, allNodes, regions) {
  const nodes = allNodes.filter((node) => node.region === name);
  const [className, label] = describeState(nodes, regions.find((region) => region.name === name));
  const upNodes = nodes.filter((node) => node.state === "up");
  const [viewerCount, capacity] = [sumField(nodes, "viewer_count"), sumField(upNodes, "viewer_capacity")];
  const details = [
    `${upNodes.length} of ${nodes.length} nodes up`,
    `${channels.filter((channel) => channel.live && channel.region === name).length.toLocaleString()} live`,
    `${viewerCount.toLocaleString()} of ${capacity.toLocaleString()} connections`,
  ];
  const spareElsewhere = allNodes.filter((node) => node.region !== name && node.state === "up")
    .reduce((sum, node) => sum + Math.max(node.viewer_capacity - node.viewer_count, 0), 0);
  if (viewerCount > spareElsewhere) details.push("the other regions lack the capacity for them");
  return createElement("div", "node", createElement("strong", "", name), createElement("span", `badge ${className}`, label),
    createElement("small", "", details.join(" · ")));
}

/**
 * @param {ClusterNode[]} nodes
 * @param {"viewer_count" | "viewer_capacity"} field
 */
function sumField(nodes, field) {
  return nodes.reduce((sum, node) => sum + node[field], 0);
}

/**
 * @param {Channel[]} channels
 * @param {ClusterNode[]} nodes
 * @param {Region[]} regions A drained one may have no node left.
 */
export function renderRegions(channels, nodes, regions) {
  const names = [...new Set([...nodes.flatMap((node) => node.region ?? []), ...regions.map((region) => region.name)])].sort();
  getElement("region-section").hidden = names.length === 0;
  updateChildren("regions", names.map((name) => createRegionTile(name, channels, nodes, regions)));
}
