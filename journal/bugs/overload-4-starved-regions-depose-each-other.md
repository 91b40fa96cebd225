# overload-4: regions without spare CPU time keep replacing each other as the leader

Status: open

- **Found by** a model, in a switchover benchmark with 74,000 copies per region and all three regions on two cores. Kind: stall. It saw 15 promotions in 20 minutes, which ended by themselves.
- **Suspected cause.** A new leader [merges its members' catalogs](../frozen-generations.md#the-work-of-a-new-epoch) on the thread that renews its lease, and each promotion adds to the next merge.
- **Also seen** in that overload: bulks in flight held 1.5 million `ShardBatch` objects, and nearly filled a heap of 3 GB. Not traced.
- **Possible fixes.** Merge in bounded batches, or delay an election by the number of recent promotions.
- **Shown** on real processes by a model tester, in 4 of 4 runs: three regions share one core, with 400 streams of 10 generations. One switchover gave 4 promotions in 180 s, and gaps of 68 to 95 s between acknowledged bulks.
  A promotion is one transaction of 0.45 CPU seconds, which took over 20 s, so the former leader stood for election again. The new leader then spent 28 s in one `CatalogPoller.applyResponse`, on the thread that renews its lease.
- **Test.** `system-tests/cases/overload/overload_4_starved_regions_depose_each_other.py`. It needs cores of its own, so it runs only with `CONVOY_IDLE_MACHINE=1`.
