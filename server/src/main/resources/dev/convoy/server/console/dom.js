const SEVERITIES = {
  healthy: ["green", "started", "up", "done", "leader"],
  failed: ["red", "stale", "down", "failed", "unreachable", "writes stopped"],
};

export const getElement = (id) => document.getElementById(id);

/** Children that are strings become text nodes, so data is never parsed as markup. */
export function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return populateElement(
    document.createElementNS("http://www.w3.org/2000/svg", tag),
    attributes,
    children,
  );
}

function populateElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

export function createBadge(state, text = state) {
  const severity = Object.keys(SEVERITIES).find((key) => SEVERITIES[key].includes(state));
  return createElement("span", { class: `badge ${severity ?? "degraded"}` }, text);
}

/** Each column is `[heading, getCell, className]`. Rows past the limit are counted, not rendered. */
export function renderTable(id, columns, rows, emptyText, maxRowCount = 500) {
  const createRow = (tag, getContent) =>
    createElement(
      "tr",
      {},
      ...columns.map((column) =>
        createElement(tag, { class: column[2] ?? "" }, getContent(column) ?? "–"),
      ),
    );
  const table = createElement(
    "table",
    {},
    createElement(
      "thead",
      {},
      createRow("th", ([heading]) => heading),
    ),
    createElement(
      "tbody",
      {},
      ...rows.slice(0, maxRowCount).map((row) => createRow("td", ([, getCell]) => getCell(row))),
    ),
  );
  const overflow =
    rows.length > maxRowCount ? `${rows.length - maxRowCount} more rows are not shown.` : "";
  const content =
    rows.length === 0
      ? createElement("p", {}, emptyText)
      : createElement("div", {}, table, createElement("p", {}, overflow));
  // Replacing equal content would discard the keyboard focus and the text selection.
  if (!content.isEqualNode(getElement(id).firstChild)) {
    getElement(id).replaceChildren(content);
  }
}
