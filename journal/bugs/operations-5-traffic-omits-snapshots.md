# operations-5: `_traffic` omits the bytes of snapshot repositories

Status: fixed

- **Found by** a model tester of operations.
- **Kind:** broken promise. Takes: plain use.
- **Promise:** The page exempts only client traffic and TCP headers.
- **Steps:** take and restore a snapshot of 1 MB, and compare with the link emulator.
- **Got:** `_traffic` grew by 3.06 MB, and the emulator carried 5.12 MB. In the control, an ordinary upload, the two agree to 0.03%.
- **Repeated:** 2 of 2. The control passed.
- **Cause (read):** `Node.listTraffic` adds the counters of `StoreModule`, but not those of `RepositoryClients`. `convoy_traffic_bytes_total` has the same source. The deployment page puts the repository in another region.
- **Fix.** The repositories have two counters that outlive their clients, with the purposes `repository_upload` and `repository_download`. A repository at the endpoint of the own store is priced like that store, and any other as cross-region, since a node cannot tell where an endpoint is.
- **Test.** `system-tests/cases/operator/operations_5_traffic_omits_snapshots.py`.
