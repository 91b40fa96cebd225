const TIMEOUT_MS = 30_000;

/** Sends a GET, or a POST if `body` is given. The browser prompts for a credential after a 401. */
export async function fetchJson(path, body) {
  const response = await fetch(location.origin + path, {
    signal: AbortSignal.timeout(TIMEOUT_MS),
    ...(body && {
      method: "POST",
      headers: { "content-type": "application/json" },
      body: JSON.stringify(body),
    }),
  });
  const json = JSON.parse(await response.text(), preserveLargeInteger);
  if (!response.ok) {
    throw new Error(`${json.error?.reason ?? response.statusText} (HTTP ${response.status})`);
  }
  return json;
}

/** A JavaScript number would round the 64-bit integers in a document. */
function preserveLargeInteger(key, value, context) {
  return context && Number.isInteger(value) && !Number.isSafeInteger(value)
    ? JSON.rawJSON(context.source)
    : value;
}
