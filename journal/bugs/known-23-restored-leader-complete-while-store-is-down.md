# known-23: a restored leader claims completeness while its object store is down

Status: fixed

- **Found by** a model that read the remainder of [rollback-1](rollback-1-unmarked-restore-behind-store.md), and shown by a model tester on real processes. Kind: wrong answer.
- **Trigger.** A leader returns from volume snapshots without `mark_restored`, its store is down, and no follower has the later write.
- **How it showed.** Every read with `max_staleness=0` lacked an acknowledged and uploaded write, until the store returned.
- **Cause.** Nothing waited for the comparison of the stored boot positions.
- **Fix.** A leader that has had a follower stays `incomplete` after a boot until that comparison has ended for each boot in which it led, or until `accept_loss`. Writes and plain reads continue.
- **Cost.** If such a leader boots while its store is down, reads with `max_staleness` get 503 in every region until the store returns. One whose data nodes have all registered without a store does not wait, and so cannot detect such a restore. Waiting there too failed `UndeleteWithoutStoreTest`.
- **What remains.** A cluster that has never had a follower does not wait. Its controllers do not know whether it has a store, no other cluster can return the write, and every restart of a single node would refuse
  fresh reads during a store outage. [journal-14](journal-14-reads-claim-to-be-complete-after-restores-force.md) lists it.
- **Test.** `MembershipWithoutGroupTest.bootedLeaderIsIncompleteUntilItsStoreHasAnsweredOrTheLossIsAccepted`, and `system-tests/cases/objects/known_23_restored_leader_complete_while_store_is_down.py`.
