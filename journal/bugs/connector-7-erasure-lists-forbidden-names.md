# connector-7: `GET /_erasure` shows a restricted key the names of deleted indices and repositories

Status: fixed

- **Found by** a model tester of clients and connectors. Kind: security, names only.
- **Promise.** A request without a target skips the names that the key may not use (security.md).
- **How it shows.** A key with `read` on one pattern finds every deleted index under `snapshots`, although `/_snapshot/deleted/*` answers it with 403.
- **Cause.** `CopyEndpoints.getErasure` added snapshots and repositories without regard to the key. With a target, it also named the snapshot from which an index was restored under another name.
- **Fix.** Only a key with `read` on `*` gets those two fields, as with the reasons of health. `pending` still counts the snapshots, so the answer is never too optimistic.
- **Script.** `system-tests/cases/security/connector_7_erasure_lists_forbidden_names.py`
