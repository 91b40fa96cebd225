# overload-4: regions without spare CPU time keep replacing each other as the leader

Status: fixed

- **Found by** a model, in a switchover benchmark with 74,000 copies per region and all three regions on two cores. Kind: stall. It saw 15 promotions in 20 minutes.
- **How it showed.** A model tester put three regions on one core, with 400 streams of 10 generations. One switchover gave 4 to 6 promotions in 180 s, and gaps of 68 to 95 s between acknowledged bulks.
- **Cause.** Leases and votes ran on the thread of the controller's transactions. A promotion of 0.45 CPU seconds took over 20 s, so the former leader stood for election again.
  The new leader then spent 28 s in the merge of one catalog, and lost its lease. A follower also counted its own long transactions as the leader's silence.
- **Fix.** Another thread [renews the lease and announces a won election](../long-transactions.md) while a transaction runs. The script then had one promotion, and a gap of 39 s.
- **Also seen** in the benchmark: bulks in flight held 1.5 million `ShardBatch` objects, and nearly filled a heap of 3 GB. That was not traced.
- **Tests.** `OwnGrantTest`, `ScriptedFailoverTest.longTransactionsInAllRegionsKeepTheWriteLease` and `longPromotionAndLongChangesOfTheLeaderBeginOneEpoch`, and the simulator's fault `STALLED_BATCHES`.
- **Script.** `system-tests/cases/overload/overload_4_starved_regions_depose_each_other.py`. It needs cores of its own, so it runs only with `CONVOY_IDLE_MACHINE=1`.
