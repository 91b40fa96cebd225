# journal-5: a restored leader with a slow clock loses a new write to an older deletion

Status: fixed

- **Found by** a model tester of the admitted limits, at 034bf420.
- **How it showed.** Home was backed up and restarted, and deleted document 1. It was restored with its clock an hour behind, its store down and east
  unreachable, and acknowledged a put of document 1. After the reconnection the document was in neither region, without a conflict entry.
- **Cause.** Only the wall clock ordered the incarnation of a boot after those that the backup lacks.
- **Fix.** A leader with members keeps its incarnation in its object store. Without a group it acknowledges nothing after a boot until the store or every
  follower has told it the highest one, or `accept_loss` is called (`LeaderRecords`). In a group the grants of a majority already did that.
- **Same mistake.** Catalog changes have the same origins, and wait too. A cluster without a store waits for its followers if its clock is behind its own
  disks. restore-1 has the cases in which nothing that the leader can reach knows the forgotten branch.
- **Rejected.** Logging the writes since the boot again before the merge. The merging leader may be another cluster, and tombstones of indices, policies
  and credentials would each need the same.
- **Cost.** A leader without a group that boots while its store and a follower are both unreachable takes no writes until one returns. Each data node
  reads one small object when the incarnation or the members change. It needs feature level 3.
- **Test.** `MembershipWithoutGroupTest.bootedLeaderAcknowledgesOnlyAboveEveryForgottenIncarnation`, and
  `system-tests/cases/journal/journal_5_restored_leader_with_slow_clock.py`.
