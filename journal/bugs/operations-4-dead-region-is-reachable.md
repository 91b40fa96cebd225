# operations-4: a wrong seed shows a dead region as reachable and current

Status: fixed

- **Found by** a model tester of operations.
- **Kind:** wrong answer of a status endpoint. Takes: an operator's slip in step 4 of the deployment, or a reused address.
- **Promise:** and "Which region leads or is dark?" in `docs/operations.md`.
- **Steps:** on home, set `cluster.remote.west.seeds` to east's address. Kill west, and write an event.
- **Got:** 10 s later `_regions` has west as reachable, and `_ccr/stats` as `following` with `lag_millis` near 200. Health is green, and nothing names the wrong seed.
- **Repeated:** 3 of 3. The control passed.
- **Cause (read):** `FollowerLags.askSeeds` and `RegionOverviews.fetchRemoteRegion` do not check which cluster has answered. `FailoverAgent.handleResponse` does, silently. `ClockMonitor.pollRemoteCluster` does not either.
- **Fix.** `Transport.requestFromCluster` compares the name in the handshake with the expected one, for all three callers. The health check `remote_seeds` names the seed; the controllers know it from their clock polls, within 5 s per seed. `NettyTransportTest` has the rule.
- **Test.** `system-tests/cases/operator/operations_4_dead_region_is_reachable.py`.
