# import-2: a commit that is recorded after the tail was reported stays unmerged

Status: suspected

- **Found by** a model, by reading its fix of [import-1](import-1-restored-leader-misses-imported-commit.md). It was not reproduced. Kind: writes that a follower's store holds are not recovered, and its copy stays stale.
- **Sequence.** A follower imports a commit while its leader is restored from a backup. The command that records the commit times out, but commits after the follower has reported its tail.
  The follower's controllers must stall for the whole restore for that. A leader of feature level 3 names no incarnation, so a running import is enough there.
- **Repair.** Stopping a majority of the follower's controllers at once makes the leader request the tail again.
- **Test.** None.
