# connector-3: Aiven's Kafka Connect sink 4.2.0 stores nothing in a stream, an existing index or an alias

Status: fixed

- **Found by** a model tester of clients and connectors. It took only plain use.
- **How it showed.** With records that have a schema, the task failed before its first bulk in 5 of 8 configurations that all work against OpenSearch 3.5.
  For a stream or an existing resource, the sink sends `PUT _mapping` with `{"_source": {}}`, which got 400. For a topic with the name of an alias, it expects
  `invalid_index_name_exception` with "already exists as alias".
- **Cause.** `MappingNormalizer` accepts only `{"enabled":true}` for `_source`, and `Indices.checkCreatable` had another error type.
- **Fix.** The receiving node removes the empty object from mappings, creations and templates (`ClientDefaults`), and the error has OpenSearch's type and text.
  Accepting it in the normalizer was rejected: a stored `{}` would fail on a node of 0.4.0, and so need a capability.
- **Checked with the real sink,** built from its tag, in a Kafka Connect 4.1.0 worker: a new index, a new stream, a topic named like an alias, upserts, and each
  `existing.resource.type` stored 50 of 50 records. Behind a load balancer, with the leader of three regions killed, a task with default settings failed at a 503.
  Two with the settings of `docs/exactly-once.md` kept running, and had 600 of 600 records once the former leader's tail was merged. The figures for Confluent's sink were read from its source, 15.1.5 and 16.0.1.
- **Tests.** `system-tests/cases/writes/connector_3_aiven_sink_fails_on_streams_and_aliases.py`, and `TypedClientTest`, which makes the call with the sink's client library.
