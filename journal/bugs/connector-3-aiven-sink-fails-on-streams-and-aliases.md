# connector-3: Aiven's Kafka Connect sink 4.2.0 stores nothing in a stream, an existing index or an alias

Status: open

- **Found by** a model tester of clients and connectors.
- **Kind:** broken promise. **Takes:** plain use. **Promise:** ("Needs: Nothing").
- **Steps:** the sink, built from its tag, in a Kafka Connect 4.1.0 worker, with records that have a schema.
- **Got:** the task fails before its first bulk in 5 of 8 configurations. All five work against OpenSearch 3.5.
  - `data.stream.enabled=true`, and each `existing.resource.type`: the sink sends `PUT _mapping` with `{"_source": {}}` and gets 400.
  - A topic with the name of an alias: it expects `invalid_index_name_exception` with "already exists as alias", and gets `illegal_argument_exception` "is an alias, which is only for reads".
- **Repeated:** each configuration once with the sink, and the two requests twice more.
- **Cause (read):** `MappingNormalizer.normalizeRootParameter` accepts only `{"enabled":true}`; `Indices.checkCreatable` has the wrong type, and a text from before write aliases.
- **Suggested fix** (not tested): accept the empty object, use OpenSearch's type and text, and add both to `recorded/shippers.txt`.
- **Fixed part.** The creation of an alias's name now gets the expected error.
- **Test.** `system-tests/cases/writes/connector_3_aiven_sink_fails_on_streams_and_aliases.py`.
