import { fetchJson } from "./api.js";
import { createElement, getElement, renderTable } from "./dom.js";
import { formatCount, formatMillis, MAX_HEALTHY_LAG_MS } from "./format.js";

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
/** The API reports an unbounded staleness as about 292 years. */
const UNBOUNDED_STALENESS_MS = 9e12;
let latestSearchNumber = 0;

export function setSearchTarget(name) {
  getElement("search-form").elements.target.value = name;
}

export async function submitSearch(event) {
  event.preventDefault();
  const { target, query } = getElement("search-form").elements;
  const searchNumber = ++latestSearchNumber;
  Object.assign(getElement("search-summary"), { textContent: "Searching…", className: "" });
  renderTable("hits", HIT_COLUMNS, [], "");
  const { summary, hits, className } = await fetchJson(
    `/${encodeURIComponent(target.value.trim())}/_search`,
    {
      size: 50,
      query: createQuery(query.value),
      sort: [{ "@timestamp": { order: "desc", unmapped_type: "date" } }],
    },
  ).then(
    (response) => ({
      summary: summarizeResponse(response),
      hits: response.hits.hits,
      className: isCurrent(response._freshness) ? "" : "degraded",
    }),
    (error) => ({ summary: error.message, hits: [], className: "failed" }),
  );
  if (searchNumber === latestSearchNumber) {
    Object.assign(getElement("search-summary"), { textContent: summary, className });
    renderTable("hits", HIT_COLUMNS, hits, "");
  }
}

/** Every term must match, and an operator outside quotes may be in lower case. */
function createQuery(text) {
  const query = text.replace(/"(?:\\.|[^"\\])*"|(?<=^|\s)(and|or|not)(?=\s)/g, (match, operator) =>
    operator ? operator.toUpperCase() : match,
  );
  return query.trim() ? { query_string: { query, default_operator: "and" } } : { match_all: {} };
}

function isCurrent(freshness) {
  return freshness.staleness_ms <= MAX_HEALTHY_LAG_MS && !freshness.stale && !freshness.incomplete;
}

function summarizeResponse({ hits: { total }, took, _freshness: freshness }) {
  return [
    `${total.relation === "gte" ? "At least " : ""}${formatCount(total.value)} ${total.value === 1 ? "hit" : "hits"} in ${formatMillis(took)}.`,
    `Staleness: ${freshness.staleness_ms < UNBOUNDED_STALENESS_MS ? formatMillis(freshness.staleness_ms) : "unknown"}.`,
    freshness.stale && "A copy is stale and is being rebuilt.",
    freshness.incomplete && "A former leader may hold writes that are missing here.",
  ]
    .filter(Boolean)
    .join(" ");
}
