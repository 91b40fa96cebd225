# checker-1: the retention checker takes a mirrored release of a hold for a merge

Status: suspected

- **Found by** the simulator: seed 97002225 of the default mode at beb91dd2 fails `NO_EARLY_DELETION`. Kind: checker error, not yet corrected.
- **Trace.** A user puts a policy on the leader, which releases the hold of an index. A follower mirrors that and is promoted, both in one delta: its mark for the
  leader's branch rises from 21 to 54, and its epoch changes. `RetentionChecker.checkNoDeletionStarts` sees a step without commands that shortens the retention of an index
  which the cluster now writes. The user asked for that retention, so the product is right.
- **Correction to make.** For an index that was followed before the step, also accept the retention that its leader has, if the step has advanced that leader's mark.
