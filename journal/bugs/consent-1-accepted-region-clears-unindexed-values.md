# consent-1: `accept_loss` for a dead region also accepts the values that merges could not index

Status: fixed

- **Found by** a model's reading of the fix of [known-19](known-19-conflicting-mappings-hide-document.md), and then shown on real processes. Kind: wrong answer.
- **How it showed.** After the call, a search with `max_staleness=0` got 200 without an acknowledged document. Conversely, an operator who had corrected the documents gave up every region that was down at that time.
- **Cause.** One command stood for both decisions.
- **Fix.** `accept_loss?unindexed_values=true` clears the list and does nothing else. Without the parameter, the list stays.
- **Rejected.** Clearing the list only while the leader is complete. A leader stays complete when a follower dies, and a client's repetition of the call would clear it.
- **Cost.** A new command, at feature level 5 like the list. `MergeByOriginTest` and the scripts of known-19 and rejoin-5 send the parameter.
- **Script.** `system-tests/cases/merge/consent_1_accepted_region_clears_unindexed_values.py`
