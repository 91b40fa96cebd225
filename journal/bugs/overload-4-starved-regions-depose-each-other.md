# overload-4: regions without spare CPU time keep replacing each other as the leader

Status: suspected

- **Found by** a model, in a switchover benchmark with 74,000 copies per region and all three regions on two cores. Kind: stall. It saw 15 promotions in 20 minutes, which ended by themselves.
- **Suspected cause.** A new leader [merges its members' catalogs](../frozen-generations.md#the-work-of-a-new-epoch) on the thread that renews its lease, and each promotion adds to the next merge.
- **Also seen** in that overload: bulks in flight held 1.5 million `ShardBatch` objects, and nearly filled a heap of 3 GB. Not traced.
- **Possible fixes.** Merge in bounded batches, or delay an election by the number of recent promotions.
- **Test.** None.
