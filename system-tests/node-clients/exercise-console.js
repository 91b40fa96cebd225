// Usage: node exercise-console.js BROWSER_EXECUTABLE FOLLOWER_URL
import assert from "node:assert/strict";
import { chromium } from "playwright-core";

const [executablePath, url] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath });
try {
  const page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  const scriptErrors = [];
  page.on("pageerror", (error) => scriptErrors.push(error));
  const waitForText = (selector, text) => page.locator(selector).getByText(text).first().waitFor();
  const submitQuery = async (query) => {
    await page.getByLabel("Query").fill(query);
    await page.getByLabel("Query").press("Enter");
  };
  await page.goto(`${url}/_console`);

  await waitForText("[aria-label=home]", "leader");
  await waitForText("[aria-label=east]", "follows home");
  await waitForText("#lag-chart", "east");
  await waitForText("#traffic", "cross region");
  await waitForText("#nodes", "east-0");

  await submitQuery("9007199254740993");
  await waitForText("#search-summary", "2 hits ");
  await submitQuery("message:pallet and message:crate");
  await waitForText("#search-summary", "0 hits ");

  const findRow = (name) => page.locator("#streams tr", { hasText: name });
  await page.request.post(`${url}/events-first/_ccr/pause_follow`);
  await findRow("events-first").getByText("paused").waitFor();
  await findRow("events-second").getByText("green").waitFor();
  await findRow("events-outdated").getByText(/^stale, /).waitFor();
  assert.equal(await findRow("events-outdated").getByText("green").count(), 0);
  await submitQuery("message:missed");
  await waitForText("#search-summary", "A copy is stale");
  assert.equal(await page.locator("#search-summary").getAttribute("class"), "degraded");

  await page.getByLabel("Filter streams").fill("second");
  assert.equal(await page.locator("#streams").getByText("events-first").count(), 0);
  await page.getByRole("button", { name: "events-second" }).click();
  await waitForText("#copies", ".ds-events-second");

  await submitQuery("message:pallet");
  await waitForText("#search-summary", "1 hit ");
  await waitForText("#hits", "<img src=x> pallet");
  await waitForText("#hits", "9007199254740993");
  assert.equal(await page.locator("img").count(), 0);

  await submitQuery("message:(");
  await waitForText("#search-summary", "HTTP 400");

  await page.context().setOffline(true);
  await page.getByRole("alert").waitFor();
  await page.context().setOffline(false);
  await page.getByRole("alert").waitFor({ state: "hidden" });
  assert.deepEqual(scriptErrors, []);
} finally {
  await browser.close();
}
