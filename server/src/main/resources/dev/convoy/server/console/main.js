import { fetchJson } from "./api.js";
import { createBadge, createElement, getElement, renderTable } from "./dom.js";
import { refreshRegions } from "./regions.js";
import { submitSearch } from "./search.js";
import { refreshStreams, renderStreams } from "./streams.js";
import { refreshTraffic } from "./traffic.js";

const NODE_COLUMNS = [
  ["Name", (node) => node.name],
  ["Zone", (node) => node.zone],
  ["State", (node) => createBadge(node.state)],
  ["Heap %", (node) => node["heap.percent"], "numeric"],
  ["Free disk", (node) => node["disk.avail"], "numeric"],
  ["Uptime", (node) => node.uptime, "numeric"],
];
const RECOVERY_COLUMNS = [
  ["Shard", (recovery) => `${recovery.index}[${recovery.shard}]`],
  ["Node", (recovery) => recovery.target_node],
  ["Store", (recovery) => recovery.repository],
  ["Stage", (recovery) => createBadge(recovery.stage)],
  [
    "Progress",
    (recovery) =>
      createElement("progress", { max: 100, value: parseFloat(recovery.bytes_percent) }),
  ],
  ["Bytes", (recovery) => `${recovery.bytes_recovered} of ${recovery.bytes_total}`, "numeric"],
  ["Time", (recovery) => recovery.time, "numeric"],
  ["Last error", (recovery) => recovery.last_error],
];
const errorsByPanel = new Map();

async function refreshNodes() {
  renderTable("nodes", NODE_COLUMNS, await fetchJson("/_cat/nodes?format=json"), "No nodes.");
}

async function refreshRecoveries() {
  const recoveries = await fetchJson("/_cat/recovery?format=json");
  recoveries.sort((left, right) => (left.stage === "done") - (right.stage === "done"));
  renderTable("recoveries", RECOVERY_COLUMNS, recoveries, "No copy is being downloaded.");
}

/** Refreshes one panel while the page is visible, with at most one request in flight. */
async function pollPanel(refreshPanel, intervalMillis) {
  try {
    if (!document.hidden) {
      await refreshPanel();
      errorsByPanel.delete(refreshPanel);
    }
  } catch (error) {
    errorsByPanel.set(refreshPanel, error.message);
  }
  getElement("error").hidden = errorsByPanel.size === 0;
  getElement("error").textContent =
    `The figures below are outdated: ${[...new Set(errorsByPanel.values())].join("; ")}`;
  setTimeout(pollPanel, document.hidden ? 1000 : intervalMillis, refreshPanel, intervalMillis);
}

getElement("search-form").addEventListener("submit", submitSearch);
getElement("stream-filter").addEventListener("input", renderStreams);
pollPanel(refreshRegions, 2000);
pollPanel(refreshRecoveries, 2000);
pollPanel(refreshNodes, 5000);
pollPanel(refreshTraffic, 5000);
// The health of the streams involves every copy, so it is the most expensive request.
pollPanel(refreshStreams, 10_000);
