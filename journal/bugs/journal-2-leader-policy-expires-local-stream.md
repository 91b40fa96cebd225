# journal-2: a leader's shorter policy deletes a follower's local events

Status: fixed

- **Found by** reading, and reproduced by a model tester of the journal's open faults.
- **How it showed.** East had a local stream under the policy `events` (365 d) and began to follow home, whose `events` kept 3 s. Of 40
  later events, 10 remained, with green health.
- **Cause.** `LocalPolicies` moved the existing indices to a copy of the policy, but not the local templates, so each rollover named
  the leader's policy again.
- **Fix.** `RetentionGuard` replaces it. After an update it compares the retention of each local index, component template, index
  template and stream with that before, and restores any that became shorter, whatever caused that.
- **Same mistake.** Fixed: a policy that no index used yet; a leader that shortens its policy after the join; a leader's policy that
  takes the name of a missing one; a leader's template that replaces or outranks that of a local stream; and a cluster that joins a
  group, whose adopted indices obeyed the leader's policy of that name. New local indices that match the leader's template take its
  policy, as documented.
- **Rejected.** A mark on the stream that makes rollovers inherit the policy: no change record would carry it to a later leader, and
  users could not see or remove it. A template for that stream alone has both.
- **Cost.** A follower's local data no longer follows a shortening on the leader. The template of one stream does not get the leader's
  later changes. Generations that 034bf420 has already given the leader's policy cannot be told from intended ones, and keep it.
- **Test.** `RetentionGuardTest`.
