import { fetchJson } from "./api.js";
import { getSeriesClass, renderChart } from "./chart.js";
import { createBadge, createElement, getElement } from "./dom.js";
import { formatCount, formatMillis } from "./format.js";

const HISTORY_MS = 10 * 60_000;
let samples = [];
let latestResponse;

/** Returns whether the region that serves the page follows another one. */
export async function isFollower() {
  const { cluster_name: name, regions } = await (latestResponse ?? fetchJson("/_regions"));
  return regions.find((region) => region.name === name).leader !== name;
}

export async function refreshRegions() {
  latestResponse = await fetchJson("/_regions");
  const { cluster_name: clusterName, regions } = latestResponse;
  const time = Date.now();
  samples = [...samples.filter((sample) => sample.time > time - HISTORY_MS), { time, regions }];
  document.title = `Convoy: ${clusterName}`;
  getElement("cluster-name").textContent = `connected to ${clusterName}`;
  getElement("regions").replaceChildren(...regions.map(createRegionCard));
  renderChart("throughput-chart", selectSeries(regions, "operations_per_second"), formatCount);
  renderChart("lag-chart", selectSeries(regions, "staleness_ms"), formatMillis);
}

function selectSeries(regions, field) {
  return regions.map(({ name }) => ({
    name,
    points: samples.map((sample) => ({
      time: sample.time,
      value: sample.regions.find((region) => region.name === name)?.[field],
    })),
  }));
}

function createRegionCard(region, index) {
  const heading = createElement(
    "h2",
    {},
    createElement("span", { class: getSeriesClass(index) }, region.name),
  );
  const card = createElement("section", { "aria-label": region.name }, heading);
  if (!region.reachable) {
    heading.append(createBadge("unreachable"));
    card.append(createElement("p", {}, "No seed node of this region responded."));
    return card;
  }
  const isLeader = region.leader === region.name;
  if (isLeader) {
    heading.append(createBadge(region.writable ? "leader" : "writes stopped"));
  }
  heading.append(
    createElement(
      "small",
      {},
      `${isLeader ? "" : `follows ${region.leader}, `}epoch ${region.epoch}`,
    ),
  );
  for (const state of ["recovering", "stale"].filter((state) => region.copies[state] > 0)) {
    heading.append(createBadge(state, `${formatCount(region.copies[state])} ${state}`));
  }
  if (region.nodes.responding < region.nodes.total) {
    heading.append(createBadge("down", `${region.nodes.total - region.nodes.responding} down`));
  }
  if (region.incomplete_indices > 0) {
    heading.append(
      createBadge("incomplete", `${formatCount(region.incomplete_indices)} incomplete indices`),
    );
  }
  const figures = {
    "Operations/s":
      region.operations_per_second === undefined ? "–" : formatCount(region.operations_per_second),
    Lag: region.staleness_ms === undefined ? "unknown" : formatMillis(region.staleness_ms),
    Nodes: `${region.nodes.responding} of ${region.nodes.total}`,
    Copies: formatCount(region.copies.started),
  };
  card.append(
    createElement(
      "dl",
      {},
      ...Object.entries(figures).map(([label, value]) =>
        createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
      ),
    ),
  );
  return card;
}
