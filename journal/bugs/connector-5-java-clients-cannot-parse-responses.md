# connector-5: the listed Java clients throw on the 200 responses of listed endpoints

Status: open

- **Found by** a model tester of clients and connectors.
- **Kind:** broken promise. **Takes:** plain use. 
- **Got:** `getDataStream` fails in both high-level clients (unknown `hidden`; unknown `prefer_ilm`). Elasticsearch 9.5.6 fails on `GET _ilm/policy` (`modified_date`), `_ilm/explain` (`skip`), `GET _snapshot/R/*` (`remaining`, so no snapshot can be listed),
  snapshot `_status` (an array for an object), `_cleanup` (`results`), `GET _slm/policy` (`modified_date_millis`), health with `level=indices` (`unassigned_primary_shards`), allocation explain (`node_attributes`) and `_ccr/stats` (`auto_follow_stats`). Its `resolveIndex` uses POST and gets 405.
- **Repeated:** with the real clients once or twice each, and 2 of 2 by script. Each named key is only the first that the parser missed.
- **Suggested fix** (not tested): add the keys, omit the two for the high-level dialects in `StreamEndpoints.describeStream`, or list these endpoints as unavailable to typed clients.
- **Test.** `system-tests/cases/writes/connector_5_java_clients_cannot_parse_responses.py`.
