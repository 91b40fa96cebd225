import { fetchJson } from "./api.js";
import { createBadge, createElement, getElement, renderTable } from "./dom.js";
import { formatCount } from "./format.js";
import { setSearchTarget } from "./search.js";

const STREAM_COLUMNS = [
  ["Name", createStreamButton],
  ["Health", (stream) => createBadge(stream.status.toLowerCase())],
  ["Indices", (stream) => stream.indices.length, "numeric"],
  ["Write index", (stream) => stream.indices.at(-1).index_name],
];
const COPY_COLUMNS = [
  ["Shard", (copy) => `${copy.index}[${copy.shard}]`],
  ["Node", (copy) => copy.node],
  ["Role", (copy) => copy.role],
  ["State", (copy) => createBadge(copy.state)],
  ["Checkpoint", (copy) => formatCount(copy.checkpoint), "numeric"],
];
let streams = [];
let selectedName;

export async function refreshStreams() {
  streams = (await fetchJson("/_data_stream")).data_streams;
  if (!streams.some(({ name }) => name === selectedName)) {
    selectedName = streams[0]?.name;
    getElement("search-form").elements.target.defaultValue = selectedName ?? "*";
  }
  renderStreams();
  await refreshCopies();
}

export function renderStreams() {
  const filter = getElement("stream-filter").value.trim().toLowerCase();
  getElement("stream-count").textContent = formatCount(streams.length);
  renderTable(
    "streams",
    STREAM_COLUMNS,
    streams.filter(({ name }) => name.includes(filter)),
    streams.length > 0 ? "No stream matches the filter." : "This cluster has no data streams.",
  );
}

async function refreshCopies() {
  const name = selectedName;
  const response = name && (await fetchJson(`/${encodeURIComponent(name)}/_checkpoints`));
  if (name === selectedName) {
    const failedCount = response?._shards.failed;
    getElement("selected-stream").replaceChildren(
      name ?? "",
      " ",
      failedCount ? createBadge("unreachable", `${failedCount} unreachable`) : "",
    );
    const newestFirst = response?.copies.toSorted((left, right) =>
      right.index.localeCompare(left.index),
    );
    renderTable("copies", COPY_COLUMNS, newestFirst ?? [], "No copies.");
  }
}

function createStreamButton({ name }) {
  const button = createElement("button", { "aria-pressed": name === selectedName }, name);
  button.addEventListener("click", () => {
    selectedName = name;
    setSearchTarget(name);
    renderStreams();
    refreshCopies().catch((error) => renderTable("copies", COPY_COLUMNS, [], error.message));
  });
  return button;
}
