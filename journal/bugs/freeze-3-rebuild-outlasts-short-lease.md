# freeze-3: a rebuild stayed stale while its leader kept unfreezing the index

Status: suspected

- **Found by** one of four runs of `check_linearizability.py --regions 3 --nodes 1 --freeze --compaction`, after [unfreezes had stopped cancelling rebuilds](../frozen-generations.md#unfreezes-during-a-followers-rebuild).
  Kind: stall. A follower's shard was stale for 100 s. The logs were not kept.
- **Suspected cause.** That check has a retention lease of 8 s and a `freeze_delay` of 1 s. A rebuild's lease is not renewed across the leader's changes of term. The defaults are 12 hours and 10 minutes.
- **Test.** None on real processes. `ScriptedFreezeTest` covers the cancellation.
