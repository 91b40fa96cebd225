# connector-5: the listed Java clients throw on the 200 responses of listed endpoints

Status: fixed

- **Found by** a model tester of clients and connectors. It took only plain use.
- **How it showed.** Elasticsearch's client 9.5.6 threw on policies, `_ilm/explain`, snapshot lists and status, `_cleanup`, health by index, allocation explain and
  `_ccr/stats`, and the high-level clients on `getDataStream`. Calling the remaining endpoints added auto-follow patterns, API keys, deleted indices,
  `_nodes/stats` in OpenSearch's client, and repositories in the high-level ones.
- **Cause.** The generated clients require keys that Convoy lacked, and some parsers of the high-level clients reject unknown keys. No test had made these calls.
- **Fix.** Keys that have a true value are in every response. `RequiredKeys` holds the placeholders, which only Java clients get (`ClientDialect`, by `User-Agent`).
  The required keys were taken from the clients' sources.
- **Rejected.** Placeholders for every client: an operator would read a date of 1970 or `deleted_blobs: 0` as a fact, and a policy could not be put as it was read.
- **Cost.** A program on a low-level client has the `User-Agent` of a high-level one. It loses some keys of `GET /_data_stream`, because that request has no parameter that tells them apart.
- **Tests.** `system-tests/cases/writes/connector_5_java_clients_cannot_parse_responses.py`, and the real clients in `ClientCompatibilityTest` and `TypedClientTest`.
