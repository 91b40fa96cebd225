const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];

export const MAX_HEALTHY_LAG_MS = 5000;

export const formatCount = new Intl.NumberFormat("en", { maximumFractionDigits: 1 }).format;

export function formatBytes(bytes) {
  const exponent = Math.min(BYTE_UNITS.length - 1, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${formatCount(bytes / 1000 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

export function formatMillis(millis) {
  return millis < 1000 ? `${formatCount(millis)} ms` : `${formatCount(millis / 1000)} s`;
}

/** Prices are configurable, so a cost has no currency symbol. */
export const formatCost = new Intl.NumberFormat("en", {
  maximumSignificantDigits: 3,
}).format;
