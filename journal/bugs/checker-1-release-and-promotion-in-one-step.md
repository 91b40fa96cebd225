# checker-1: the retention checker takes a mirrored release of a hold for a merge

Status: dismissed

- **Found by** the simulator: seed 97002225 of the default mode at beb91dd2, and 111000924 of `--reunions` at 7c4828c5, fail `NO_EARLY_DELETION`. Kind: checker error.
- **Trace.** A user shortens the retention of an index on the leader. A follower mirrors that and is promoted, both in one delta. `RetentionChecker.checkNoDeletionStarts` sees a
  step without commands that shortens the retention of an index which the cluster now writes.
- **The promise** is that no promotion, mirroring or merge shortens a retention that no user has shortened. The same two transactions in two deltas pass, so the product is right.
- **Correction.** The simulator ends a step after each mirrored update, also within a delta. No check has a new exemption.
- **Rejected.** Accepting the leader's retention for every followed index in a step that advances the leader's mark. That would hide a promotion which shortens a retention in such a step.
