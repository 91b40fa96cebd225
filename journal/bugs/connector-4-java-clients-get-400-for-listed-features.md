# connector-4: the listed Java clients get 400 for listed features

Status: fixed

- **Found by** a model tester of clients and connectors. It took only plain use.
- **How it showed.** No Java client could sort by `_geo_distance`. The high-level clients got 400 for `docAsUpsert`, `forcemerge`, `tasks().list`, `exists` with
  `storedFields("_none_")`, `createPit` and a slice, and Spring Data for an entity with `@Alias`. Calling the remaining endpoints showed that the high-level clients
  could not register a repository, or take, list or restore a snapshot either.
- **Cause.** The clients spell out defaults and repeat the URL in the body. Convoy refuses unknown keys, and no test had made these calls.
- **Fix.** `ClientDefaults` removes such keys from a body on the receiving node, and a route can accept a parameter with one value (`only_expunge_deletes=false`).
  Any other value still gets 400. `group_by=none` is implemented, because the client would take the grouped form for an empty list. `_resolve/index` also takes `POST`.
- **Rejected.** Ignoring unknown keys: an option that is silently dropped gives wrong answers.
- **Left.** The high-level clients cancel a task with `POST /_tasks/_cancel`, and the clients manage API keys with other bodies. Those would be new endpoints, so `docs/api.md` lists them as unavailable.
- **Tests.** `system-tests/cases/writes/connector_4_java_clients_get_400_for_listed_features.py`, `ClientDefaultsTest`, and the real clients in `ClientCompatibilityTest` and `TypedClientTest`.
