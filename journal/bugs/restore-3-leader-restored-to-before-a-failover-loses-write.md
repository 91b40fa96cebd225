# restore-3: a leader that is restored to before a failover loses a new write to an older deletion

Status: fixed

- **Found by** a model's reading of the fix of [journal-5](journal-5-restored-leader-with-slow-clock.md).
- **How it showed.** Without a group, home is backed up, and east takes over and deletes a document. Home is restored while it is cut off, and
  acknowledges a put of that document. After the reconnection the deletion wins, whatever the clocks show. A second restore of one backup had the same
  effect half of the time, because both begin an epoch of the same number.
- **Cause.** Home wrote in an epoch below one that it had entered and forgotten.
- **Fix.** Followers keep the `LeaderRecord` too, and it holds the epoch. A booted leader whose store shows a later one waits for its followers, also
  after `mark_restored`.
- **Cost.** Such a leader takes no writes until its followers have answered, or `accept_loss` is called.
- **Test.** `MembershipWithoutGroupTest.leaderWhoseStoreShowsALaterEpochWaitsForItsFollowersAlsoAfterMarkRestored`, and
  `system-tests/cases/journal/restore_3_leader_restored_to_before_failover.py`.
