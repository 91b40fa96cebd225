# operations-7: a store that stops answering leaves health green for 89 s

Status: fixed

- **Found by** a model tester of operations.
- **Kind:** broken promise. Takes: one ordinary fault, a silent partition or a hung store.
- **Promise:** health reports an object store whose requests "have kept failing for 2 s".
- **Steps:** `partition home-store home`, write, `_flush`, and poll health.
- **Got:** green and no problem for 89 s, while the upload hung. A store that refuses connections was reported after 2.2 s. A stopped MinIO process was not reported within 70 s.
- **Repeated:** 3 of 3. The control passed.
- **Cause (read):** `MonitoredStore` records a request only when it has failed, which is after the S3 client's timeouts and retries. `runningCounts` has no start times.
- **Fix.** Health reports a store that has sent no byte for 10 s while a request waits. An upload gets a further second per 100 kB. That covers a silent STS too, since credentials are fetched inside the request. `MonitoredStoreTest` has the rule.
- **Rejected.** A limit on the age of a request alone, which a large download over a slow link exceeds.
- **Test.** `system-tests/cases/operator/operations_7_silent_store_leaves_health_green.py`.
