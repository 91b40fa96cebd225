# retest-4: `accept_loss?unindexed_values=true` clears indices that nothing has reported

Status: fixed

- **Found by** a model tester of the fix of [consent-1](consent-1-accepted-region-clears-unindexed-values.md), on real processes. Kind: wrong answer. Trigger: the failover of [rejoin-2](rejoin-2-merge-truncates-fractions.md) in two indices, and the manual's remedy.
- **Promise.** Health reports `unindexed_values` for each field whose definition in the tail has lost, and its reads are `incomplete` until the operator has corrected the documents and sent that call (tail-recovery.md).
- **How it shows.** Health names one index, and says "Correct them, and send" the call. After both steps, a search of the other index with `max_staleness=0` gets 200 without an acknowledged document, and health is green.
  No endpoint lists the second index, and a lost definition leaves no conflict entry.
- **Cause.** `UnindexedReads.findProblem` describes the first entry, and `UnindexedPaths.clearEntries` clears all. Each generation of a stream has its own entry.
- **Fix.** `GET /_failover` lists every entry under `unindexed_values`. Health names up to ten, and gives their number.
- **Not covered.** By reading, the call also clears an entry that a merge or a restore has added since the operator looked. `split_name` names one split too, but each ends by itself.
- **Script.** `system-tests/cases/merge/retest_4_consent_clears_unreported_indices.py`
