import { createElement, createSvgElement, getElement } from "./dom.js";

const HEIGHT = 170;
const PLOT = { left: 56, top: 8, bottom: HEIGHT - 22 };
const MIN_SPAN_MS = 60_000;
const GRID_INTERVAL_COUNT = 4;
const COLOR_COUNT = 4;

export const getSeriesClass = (index) => `series-${index % COLOR_COUNT}`;

/** Each series is `{name, points: [{time, value}]}`. An undefined value leaves a gap in the line. */
export function renderChart(id, series, formatValue) {
  const width = getElement(id).clientWidth;
  const points = series.flatMap(({ points }) => points);
  const endTime = Math.max(...points.map(({ time }) => time));
  const startTime = Math.min(endTime - MIN_SPAN_MS, ...points.map(({ time }) => time));
  const step = computeGridStep(Math.max(...points.map(({ value }) => value ?? 0)));
  const scaleX = (time) =>
    PLOT.left + ((time - startTime) / (endTime - startTime)) * (width - PLOT.left - 2);
  const scaleY = (value) =>
    PLOT.bottom - (value / (step * GRID_INTERVAL_COUNT)) * (PLOT.bottom - PLOT.top);
  const createLabel = (x, y, anchor, text) =>
    createSvgElement("text", { x, y, "text-anchor": anchor }, text);

  const svg = createSvgElement("svg", { viewBox: `0 0 ${width} ${HEIGHT}`, "aria-hidden": true });
  for (let index = 0; index <= GRID_INTERVAL_COUNT; index++) {
    const y = scaleY(index * step);
    svg.append(
      createSvgElement("line", { x1: PLOT.left, x2: width, y1: y, y2: y }),
      createLabel(PLOT.left - 6, y + 4, "end", formatValue(index * step)),
    );
  }
  svg.append(
    createLabel(PLOT.left, HEIGHT - 6, "start", new Date(startTime).toLocaleTimeString()),
    createLabel(width, HEIGHT - 6, "end", new Date(endTime).toLocaleTimeString()),
  );
  const legend = createElement("div", { class: "legend" });
  series.forEach(({ name, points }, seriesIndex) => {
    const commands = points.map(({ time, value }, index) =>
      value === undefined
        ? ""
        : `${points[index - 1]?.value === undefined ? "M" : "L"}${scaleX(time)},${scaleY(value)}h0`,
    );
    svg.append(
      createSvgElement("path", { class: getSeriesClass(seriesIndex), d: commands.join("") }),
    );
    legend.append(createElement("span", { class: getSeriesClass(seriesIndex) }, `● ${name}`));
  });
  getElement(id).replaceChildren(svg, legend);
}

function computeGridStep(maxValue) {
  const minStep = Math.max(1, maxValue / GRID_INTERVAL_COUNT);
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  return [1, 2, 2.5, 5, 10].map((factor) => factor * magnitude).find((step) => step >= minStep);
}
