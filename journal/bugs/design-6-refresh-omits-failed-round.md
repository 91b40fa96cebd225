# design-6: `_refresh` reports no failure although a search replica lacks acknowledged writes

Status: fixed

- **Found by** a model's review of the design, and shown by a model tester of its leads. Kind: wrong answer.
- **How it showed.** The only voter was paused during the round that reads the committed ends, and answered the round that waits for them. `failed` was 0, and a slow search replica counted 61 of 301 documents.
- **Cause.** The endpoint dropped the failures of its first round, although a copy that gave no state may know of a later end. `_flush` and `_forcemerge` dropped those of both rounds. The parameter `refresh` kept them, in its own code.
- **Fix.** All three endpoints wait through `CopyClient.waitUntilApplied`, as the parameter does, and report each copy's first failure. A shard that has got a new copy meanwhile is asked again.
- **Rejected.** `WriteRefresher`. It needs the controllers, records a skipped refresh for each shard of a dead node, and turns one failing copy into a 503 for the whole request.
- **Test.** `system-tests/cases/search/design_6_refresh_omits_failed_round.py`.
