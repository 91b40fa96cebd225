# history-8: duplicate removal takes an earlier deletion for the later one, and deletes an event that every region holds

Status: fixed

- **Found by** a model tester of replication and failover.
- **How it showed.** A node lost its link to the Raft leader. An event was deleted in one generation and then created again in the next,
  on that node. Every region had the new event. After home was killed and its loss accepted, the event was gone, without a conflict entry.
- **Cause.** A primary logs in the incarnation of its own node's state. Any election can begin an incarnation, and other nodes learn it
  later, so incarnations do not order writes to different shards. The delete got the new incarnation and the later create the old one, and
  `EventCopy.supersedes` compared branches first.
- **Fix.** The tombstone of a delete never supersedes a copy in a later generation, whatever the branches are. The rule needs nothing
  from the write path, so it also protects stored data. `DocumentChecker` models a delete in the same way.
- **Same mistake.** The removal after a tail or two promotions uses the same rule. `ConflictErasure` no longer lets a delete in an earlier
  generation erase the entry of a live event.
- **Failed attempt.** Comparing only the positions in the stream failed a simulator seed: a joiner's generation that is adopted late moves
  behind generations that were created after its events. `mayPrecedeCreateOf` excludes that case.
- **Rejected.** Making a create wait for the branch of its id checks changes the write protocol, and leaves stored data at risk.
- **Cost.** An event that was sent to two leaders survives if a client deletes only the copy in the earlier generation before the merge.
  A tombstone does not say whether the other copy was a retry or followed an earlier delete, and keeping it loses nothing.
- **Tests.** `DuplicateRemovalTest.deleteInAnEarlierGenerationLeavesTheEventOfALaterOne` and
  `deleteInAnEarlierGenerationErasesNoEntryOfALiveEvent`.
