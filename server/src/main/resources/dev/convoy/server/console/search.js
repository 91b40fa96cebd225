import { fetchJson } from "./api.js";
import { createElement, getElement, renderTable } from "./dom.js";
import { formatCount, formatMillis } from "./format.js";

const HIT_COLUMNS = [
  [
    "Newest hits",
    (hit) =>
      createElement(
        "div",
        {},
        createElement("small", {}, `${hit._index} / ${hit._id}`),
        createElement("code", {}, JSON.stringify(hit._source)),
      ),
  ],
];
let latestSearchNumber = 0;

export function setSearchTarget(name) {
  getElement("search-form").elements.target.value = name;
}

export async function submitSearch(event) {
  event.preventDefault();
  const { target, query } = getElement("search-form").elements;
  const searchNumber = ++latestSearchNumber;
  const { summary, hits, className } = await fetchJson(
    `/${encodeURIComponent(target.value.trim())}/_search`,
    {
      size: 50,
      query: query.value.trim() ? { query_string: { query: query.value } } : { match_all: {} },
      sort: [{ "@timestamp": { order: "desc", unmapped_type: "date" } }],
    },
  ).then(
    (response) => ({
      summary: summarizeResponse(response),
      hits: response.hits.hits,
      className: "",
    }),
    (error) => ({ summary: error.message, hits: [], className: "failed" }),
  );
  if (searchNumber === latestSearchNumber) {
    Object.assign(getElement("search-summary"), { textContent: summary, className });
    renderTable("hits", HIT_COLUMNS, hits, "");
  }
}

function summarizeResponse({ hits: { total }, took, _freshness: freshness }) {
  return [
    `${total.relation === "gte" ? "At least " : ""}${formatCount(total.value)} ${total.value === 1 ? "hit" : "hits"} in ${formatMillis(took)}.`,
    `Staleness: ${Number.isFinite(freshness.staleness_ms) ? formatMillis(freshness.staleness_ms) : "unknown"}.`,
    freshness.stale && "A copy is stale and is being rebuilt.",
    freshness.incomplete && "A former leader may hold writes that are missing here.",
  ]
    .filter(Boolean)
    .join(" ");
}
