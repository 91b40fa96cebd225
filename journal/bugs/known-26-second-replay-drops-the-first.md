# known-26: a second replay drops the source that a late delete would restore

Status: fixed

- **Found by** the reading of the fix of [record-5](record-5-late-tail-leaves-deleted-version.md), and shown by a test of the real engines. Kind: wrong answer. Trigger: four leaders, and a tail that arrives after `accept_loss`.
- **How it showed.** After the steps of record-5, the document has version 2 and keeps version 1 for its replay. A further leader answered 409 to a create of version 2, and logged it. The late delete then left version 2, although in origin order the first replay stores version 1.
- **Cause.** A record has one replay, and the second replaced the first with its source.
- **Fix.** A create that would replace a kept source waits for the tail and gets 503, like one with another source.
- **Rejected.** Keeping the first replay loses the second if another delete lies between them. A list of replays has no bound, and keeps replaced versions from erasure.
- **What remains.** Two leaders that have not met can each log a replay with another source after the delete. The later one is then stored. Both clients have sent their document again after the delete, so this is the stated rule for two creates of one id. No deleted version stays that nobody sent again.
- **Cost.** One lookup of the record per replay, only while the index is `incomplete`. Not measured.
- **Test.** `LifetimeMergeTest.secondReplayWaitsWhileALateDeleteCanRestoreTheFirst`

## Review

A model that had not written the argument tried to refute it. What remains stands, by reading: both clients sent their document after the delete, so no deleted version returns by itself.
