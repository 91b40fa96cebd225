# residual-9: a node keeps the bugs of its release until it is upgraded, and a few fixes wait for every cluster

Status: open

**This is a limit of the design.** Old nodes run old code, which no later release can change.

- **Kind.** Lost data and wrong answers. Found by a model's reading of the fixed bugs, and then shown on real processes for one of them.
- **Why no fix is possible.** A request that an old node receives and answers passes through no new code. Upgraded nodes could only refuse its connections, which ends the rolling upgrade.
- **Report.** `GET /_cluster/upgrade` lists each node's level, and the nodes and clusters that hold the feature level back.
- **What no longer waits.** A model read every `Capability`. These were tested against the feature level although no old node takes part. The first three now need only the nodes of their own cluster (`Upgrades.isActiveLocally`).

  | Fix | Why an old cluster, or a node that returns to its release, is unharmed |
  |---|---|
  | `UNINDEXED_VALUES` | Raft replicates the resulting state, not the command. An old node ignores the list, and an old follower does not copy it. If that follower is promoted, the list is lost |
  | `PLAIN_ID_CHECKS` | It stores nothing. An old primary makes the coordinator retry until it answers 503 |
  | `REPLACEABLE_REMOVALS` | Only this cluster runs the operation, and the nodes are tested again at the replacement |
  | `may_have_replayed_ids` of `LATE_TAILS` | An old node ignores the flag, so it is set at every level |

- **What still waits.** Each of these reaches an old node.

  | Capability | What an old node would do |
  |---|---|
  | `SEALED_OPERATION_SETS`, the replayed source of `LATE_TAILS` | A follower imports those files and records, and cannot parse them |
  | `KEY_LEASES` | The members of a group confirm each other's keys, and an old one answers no such message |
  | `CHANGE_VALUES` | The member that must keep the change is the old one, and the `SKIPPED` keys are unknown to it |
  | `ADOPTED_SNAPSHOTS` | Any cluster can read the repository. An old one ignores `adopted_catalogs`, and so does a node that returns to 0.4.0 and writes the next catalog. Until then `_erasure` lists the repository |
  | `RETAINED_TAILS` | The successor takes the retained copies as a tail. One of 0.3.0 lacks `isOtherCopy`, and would take deleted documents into another copy of an unfollowed index |
  | `PLACEMENT_VERSIONS` | It changes the node's log, so the node could not return to 0.3.0 although the level is still 3 |
  | `FROZEN_JOINED_STREAMS`, `LONG_READ_LEASES`, `SHORT_BOOT_WAIT`, `CHECK_ROUNDS` | Followers or other members act on them. Each only saves time, and its absence gives no wrong answer |

  The other capabilities of level 4 are features, which get a clear refusal below it, or optimizations.
- **Tests of the earlier effect.** `BulkWriteTest.splitNameTakesDeletesOnceItsOwnClusterIsUpgraded`, and the script of [residual-42](residual-42-old-follower-delays-local-fix.md).
- **Script.** `system-tests/cases/operator/residual_9_fixes_wait_for_upgrade.py` shows [input-6](input-6-compressed-bulk-loses-trailing-events.md) on a node of 0.3.0.

## Review

A model that had not written the argument tried to refute it. It stands for old nodes, and is refuted for `KEY_LEASES`. The lease needs every member, but the wait of a revocation and its `unconfirmed_clusters` need only the leader and the follower concerned ([silence-1](silence-1-revocation-during-upgrade.md)).
On real processes, the list of unindexed values took effect in two upgraded regions beside one of 0.4.0, and outlasted the leader's return to 0.4.0 and its second upgrade.
The promotion of the old region cleared it in the upgraded ones too, so their reads became complete without any consent. They could keep their own list while their leader is old.
