import { fetchJson } from "./api.js";
import { createBadge, createElement, getElement, renderTable } from "./dom.js";
import { formatCount, formatMillis, MAX_HEALTHY_LAG_MS } from "./format.js";
import { isFollower } from "./regions.js";
import { setSearchTarget } from "./search.js";

const STREAM_COLUMNS = [
  ["Name", createStreamButton],
  ["Health", createHealthBadge],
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
let followedByIndex = new Map();
let selectedName;

export async function refreshStreams() {
  const [listing, following] = await Promise.all([
    fetchJson("/_data_stream"),
    isFollower().then((follows) => (follows ? fetchJson("/_ccr/stats") : { indices: [] })),
  ]);
  streams = listing.data_streams;
  followedByIndex = new Map(following.indices.map((entry) => [entry.index, entry]));
  if (!streams.some(({ name }) => name === selectedName)) {
    selectedName = streams[0]?.name;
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

/** The status counts only this region's copies, which are green however old their data is. */
function createHealthBadge(stream) {
  const status = stream.status.toLowerCase();
  const followed = stream.indices.flatMap((index) => followedByIndex.get(index.index_name) ?? []);
  const shards = followed.flatMap((index) => index.shards);
  const lagMillis = shards.reduce((max, shard) => Math.max(max, shard.lag_millis ?? Infinity), 0);
  const lag = lagMillis === Infinity ? "lag unknown" : `${formatMillis(lagMillis)} behind`;
  if (status === "red") {
    return createBadge(status);
  }
  if (shards.some((shard) => shard.state === "stale")) {
    return createBadge("stale", `stale, ${lag}`);
  }
  if (followed.some((index) => index.status === "paused")) {
    return createBadge("paused", `paused, ${lag}`);
  }
  return lagMillis > MAX_HEALTHY_LAG_MS ? createBadge("behind", lag) : createBadge(status);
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
