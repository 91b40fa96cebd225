// Usage: node exercise-client.js PACKAGE URL STREAM. Run by ClientCompatibilityTest.
import assert from "node:assert/strict";

const [packageName, node, index] = process.argv.slice(2);
const { Client } = await import(packageName);
const isOpenSearch = packageName.includes("opensearch");
const client = new Client({ node, compression: isOpenSearch ? "gzip" : true });
// The OpenSearch client wraps each response body.
const getBody = async (response) => (isOpenSearch ? (await response).body : await response);

assert.match((await getBody(client.info())).tagline, /Convoy/);
await client.indices.putIndexTemplate({
  name: index,
  body: {
    index_patterns: [index],
    data_stream: {},
    template: { mappings: { properties: { depot: { type: "keyword" } } } },
  },
});

const events = Array.from({ length: 250 }, (_, number) => ({
  "@timestamp": new Date(number * 1000).toISOString(),
  depot: number % 5 === 0 ? "Tromsø" : "Bergen",
}));
const bulkResult = await client.helpers.bulk({
  datasource: events,
  flushBytes: 4096,
  onDocument: () => ({ create: { _index: index } }),
});
assert.equal(bulkResult.successful, events.length);
assert.ok((await getBody(client.indices.rollover({ alias: index }))).rolled_over);
await client.indices.refresh({ index });

const search = await getBody(
  client.search({
    index,
    body: { query: { term: { depot: "Tromsø" } }, sort: [{ "@timestamp": "desc" }], size: 1 },
  }),
);
assert.equal(search.hits.total.value, 50);
assert.deepEqual(search.hits.hits[0]._source, events[245]);

const scrolled = [];
const scrollRequest = { index, body: { size: 100, sort: ["@timestamp"] } };
for await (const event of client.helpers.scrollDocuments(scrollRequest)) {
  scrolled.push(event);
}
assert.deepEqual(scrolled, events);

await assert.rejects(client.search({ index: "missing" }), /index_not_found_exception/);
await client.close();
