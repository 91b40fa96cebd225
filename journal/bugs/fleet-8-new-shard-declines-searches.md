# fleet-8: after a rollover, every copy of a follower's new shard declines searches

Status: fixed

- **Found by** the [sixth run](../where-the-time-goes.md#sixth-run). Kind: stall. Trigger: a rollover while a follower's catalog is over 1 s stale.
- **How it showed.** The search p99 was 340 to 460 ms in the 5 s of the rollover. Nearly every node of west counted 1,700 failovers and 500 repeated reads, and those of east almost none.
- **Cause.** A copy that has never been fresh within 1 s leaves searches to other copies. The copies of a new shard inherit the staleness of their catalog, so all three declined. Each search asked all zones, and then started over.
  That this was west's cause is inferred from those counters: the script gives three failovers per search too.
- **Fix.** A copy that was readable while it was empty started with its shard, and does not decline. Its answers state their staleness as before, and `max_staleness` still refuses them.
- **Failed.** Declining only after 5 s. On a link whose staleness stays above 1 s, that postpones the failovers.
- **Cost.** A first copy that is cut off from its primary at once is not avoided, like any copy that lags later.
- **Test.** `fleet_8_new_shard_declines_searches.py`: 20 searches failed over 60 times before the fix, and never after it.
