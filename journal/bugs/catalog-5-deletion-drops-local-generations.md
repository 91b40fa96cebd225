# catalog-5: a former leader's deletion of its stream deletes generations of a local stream

Status: fixed

- **Found by** a model tester of the catalog across regions.
- **How it showed.** East had a local stream `ev-a` of three generations. Home deleted its own `ev-a` during a partition, and east was
  promoted. The merge deleted 20 of east's 30 events.
- **Cause.** `RoleChanges` gave a local index a new origin but kept its `stream_origin`, version 0 of the leader's branch, which every
  tombstone of that branch follows.
- **Fix.** The promotion clears `stream_origin`, and changes all generations of a local stream at once and in order, so that no
  tombstone is merged between two batches. A stored `stream_origin` of version 0 is ignored.
- **Same mistake.** An unfollowed stream is covered by the same change. Local generations also got their origins in the order of their
  UUIDs, so a later leader adopted them in that order, against the promise that every cluster orders them alike.
- **Cost.** The promotion's transaction grows with the number of local generations.
- **Test.** `MergedTargetsTest.formerLeadersDeletionSparesALocalStreamOfThatName` and
  `generationsOfALocalStreamKeepTheirOrderWhenAnotherLeaderAdoptsThem`.
