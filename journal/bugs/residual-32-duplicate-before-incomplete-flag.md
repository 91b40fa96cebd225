# residual-32: after a switchover, a lagging node can show both copies of a retried event without `incomplete`

Status: fixed

- **Found by** a model's reading of [history-10](history-10-duplicate-after-switchover.md), and shown by tests of the real classes. Kind: wrong answer.
- **How it showed.** The former leader commits a create after the switchover, and its retry is stored on the new leader. A copy whose node has a lagging
  catalog receives that tail, and reports a complete answer.
- **Cause.** The leader flagged the index just before the import, and the log can overtake the catalog.
- **Fix.** A leader that is complete waits `ReadAdmission.FLAG_DELAY_NANOS` between the flag and the import. A copy of an index that may have duplicates is
  `incomplete` if its node's catalog is older than that, and a read with `max_staleness` waits for a newer catalog.
- **Same mistake.** A follower's catalog lags in the same way, and a region that returns after `accept_loss` finds the leader complete too. Both take this rule.
- **Rejected.** Flagging every generation at a switchover would refuse `max_staleness` reads until the former leader reports, which may be shut down at once.
- **Cost.** Such a tail arrives 3 s later. While a member's tail is awaited, a node that has had no catalog for 3 s reports `incomplete` for streams.
- **Tests.** `UnconfirmedCopyTest.copyThatAwaitsATailIsIncompleteOnANodeThatMayLackItsFlag` and
  `FlagDelayTest`.
