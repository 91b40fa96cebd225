# ranges-1: a search with a time range skips events that a returning leader kept

Status: fixed

- **Found by** the simulator's invariant `FROZEN_RANGES_COVER_EVENTS`, in 2 of about 130 seeds of `--freeze`, 15 minutes after the exclusion of frozen generations was merged. No release has it. Kind: wrong answer.
- **Promise.** A complete answer has every acknowledged event that matches.
- **Cause.** Home has a tail that east lacks. East is promoted, rolls the stream over and records the time ranges of its shorter log. Home is promoted again and keeps its tail. Only events with a client's id then
  widen the ranges, since only those can be replayed. The generation freezes, and a search skipped it by those ranges.
- **Fix.** The freeze records `has_complete_ranges` only if the epoch and incarnation that created the index still lead, and the index was not restored. A search excludes no other generation.
- **Cost.** A search with a time range still asks the nodes of the one or two generations per stream that were open during a failover or a boot, and of those that are frozen again afterwards.
- **Rejected.** Widening the ranges for every event after a promotion would not repair the catalogs of earlier releases. Scanning the timestamps at the freeze would, and would remove the cost, but needs a further report.
- **Test.** `FreezesTest.searchReliesOnTheRangesOnlyIfTheBranchThatCreatedTheIndexHasFrozenIt`
