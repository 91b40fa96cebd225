# frozen-5: one event before a join stops the freezing of a stream for good

Status: fixed

- **Found by** a model tester of following and failover. Kind: broken promise.
- **Promise.** A rolled-over generation that takes no more writes is frozen (failover.md).
- **How it shows.** A rebuilt region takes one event for a stream before it joins. No later generation of that stream freezes, so failovers grow with its history. The same holds for a stream that was unfollowed or local.
- **Cause.** Each generation inherits `stream_was_local`, and `Freezes.isFreezable` excluded it, because two rules looked for that flag among the unfrozen indices only.
- **Fix.** Those rules read the outlines of all generations of the stream. From feature level 5, a generation with only that flag freezes; 0.4.0 would miss the flag on it.
- **What remains.** The generations that were themselves outside the catalog stay unfrozen until they expire. Their number does not grow.
- **Test.** `FreezesTest`.
- **Script.** `system-tests/cases/merge/frozen_5_joined_stream_never_freezes.py`
