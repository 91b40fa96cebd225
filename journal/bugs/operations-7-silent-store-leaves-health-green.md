# operations-7: a store that stops answering leaves health green for 89 s

Status: open

- **Found by** a model tester of operations.
- **Kind:** broken promise. Takes: one ordinary fault, a silent partition or a hung store.
- **Promise:** health reports an object store whose requests "have kept failing for 2 s".
- **Steps:** `partition home-store home`, write, `_flush`, and poll health.
- **Got:** green and no problem for 89 s, while the upload hung. A store that refuses connections was reported after 2.2 s. A stopped MinIO process was not reported within 70 s.
- **Repeated:** 3 of 3. The control passed.
- **Cause (read):** `MonitoredStore` records a request only when it has failed, which is after the S3 client's timeouts and retries. `runningCounts` has no start times.
- **Suggested fix** (not tested): report a request that has had no answer for some seconds. The claim is read every 2 s, so a small request is always at hand.
- **Test.** `system-tests/cases/operator/operations_7_silent_store_leaves_health_green.py`.
