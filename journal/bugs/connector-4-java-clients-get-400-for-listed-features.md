# connector-4: the listed Java clients get 400 for listed features

Status: open

- **Found by** a model tester of clients and connectors.
- **Kind:** broken promise. **Takes:** plain use. **Promise:** "an option that Java clients spell out with its default is accepted".
- **Got, with the real clients:**
  - Elasticsearch 9.5.6, Spring Data and both high-level clients cannot sort by `_geo_distance`. They send the origin as an array of one point, and the high-level ones add `validation_method`.
  - Both high-level clients: `UpdateRequest.docAsUpsert(true)` (URL parameter `doc_as_upsert`), `forcemerge` (`only_expunge_deletes=false`), `tasks().list` (`group_by`), and `exists` with `storedFields("_none_")` (not in the script).
  - OpenSearch's also: `createPit` (`allow_partial_pit_creation=false`, and a body) and `SliceBuilder` (`"field": "_id"`).
  - Spring Data: an entity with `@Alias` cannot create its index (`is_hidden`).
- **Repeated:** 2 of 2 runs of the script; the high-level calls also 2 of 2 with OpenSearch's client, and all of them pass against OpenSearch 3.5.
- **Cause:** `SortKey.parseDistance` (read); for the others, the key is missing from the route's or parser's list, as the errors say. **Suggested fix** (not tested): accept these spellings, and add the calls to `ExerciseClient`.
- **Test.** `system-tests/cases/writes/connector_4_java_clients_get_400_for_listed_features.py`.
