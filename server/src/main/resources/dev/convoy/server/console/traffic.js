import { fetchJson } from "./api.js";
import { createElement, getElement, renderTable } from "./dom.js";
import { formatBytes, formatCost } from "./format.js";

const COLUMNS = [
  ["Link", (link) => createElement("span", { title: link.purposes }, link.name)],
  ["Kind", (link) => link.kind.replace("_", " ")],
  ["Bytes", (link) => formatBytes(link.bytes), "numeric"],
  ["Cost", (link) => formatCost(link.cost), "numeric"],
];

export async function refreshTraffic() {
  const traffic = await fetchJson("/_traffic");
  const entriesByLink = Map.groupBy(traffic.links, ({ from, to }) => `${from} → ${to}`);
  const links = [...entriesByLink].map(([name, entries]) => ({
    name,
    kind: entries[0].kind,
    bytes: entries.reduce((sum, { bytes }) => sum + bytes, 0),
    cost: entries.reduce((sum, { cost }) => sum + cost, 0),
    purposes: entries.map(({ purpose, bytes }) => `${purpose}: ${formatBytes(bytes)}`).join("\n"),
  }));
  getElement("traffic-total").textContent =
    `of ${traffic.cluster_name} since its nodes started; cost ${formatCost(traffic.cost)}`;
  renderTable(
    "traffic",
    COLUMNS,
    links.sort((left, right) => right.bytes - left.bytes),
    "No bytes have left a node.",
  );
}
