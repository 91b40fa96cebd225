# Review of the checks that the fixes of stale-1, boot-1 and ratis-1 to ratis-5 changed

A model tester that wrote none of these changes read each one. The fix of ratis-5 changes no check. It was read, but not run.

| Fix | Check | Verdict |
|---|---|---|
| stale-1 | Mutation "every disk is treated as current" | **Weaker.** See below |
| stale-1 | `NodeProcess` | As strict. It confirms a boot before it starts copies, as the server does. It does not model a running node's confirmation when the feature level rises |
| stale-1 | `ScriptedRepairTest` | Stricter: the quarantine must appear and survive a restart, and every committed record is still required |
| stale-1 | Script of repair-2 | As strict about data: all 200 documents after the repair. Its control fails on red health |
| stale-1 | Script of stale-1 | Stricter: the repair must keep 100 documents, and the control fails on red health |
| boot-1 | `VoteGuardTest`, `RaftPeer` | As strict about lost entries. The operator's call comes exactly where the poll used to complete, so these random models cannot detect the removal of the new rule. The new unit test and script cover it |
| boot-1 | `OldDiskTest`, `RandomFaultTest`, `FaultScenario` | As strict about data, with the same faults and random choices. `RandomFaultTest` now waits for all controllers after each round in a region with a lost disk and a crash, so the next round's faults no longer overlap that recovery |
| boot-1 | Script of journal-3 | As strict: the verdict is unchanged, and the controllers must have a leader first |
| ratis-1 to ratis-4 | `VoteGuardTest` | Additions only |

## The weaker mutation

The original removed `diskIsCurrent` from `BootValidator.mayVote` alone. The replacement also disables the unknown loss of stale-1, so it detects only the removal of both rules.
A search of 13 minutes on four threads, including its build, did not detect the original. The condition is still in the source. It is the only protection below feature level 3
and for a shard with an upstream, and needs a test of its own. `BootValidatorTest` has since been added, and fails under the original mutation.

## Runs on real processes

With the other fixes, before that of [confirm-1](bugs/confirm-1-foreign-leader-runs-commands.md), each of the following ended with green health and the expected writes:

- The replacement of a disk beside running peers, and in a stopped cluster with `_trust_local_log`.
- One old disk, and a later kill of all nodes.
- Ten kills or stops of all nodes just after one had written its boot record, with one and with three copies per shard.
- The restore of a stopped cluster's backup.
- The controller runbook for a majority's lost Raft files, twice in a row, and for one controller down beside one that crashed or lost its Raft files.
- A rolling upgrade of four nodes from 034bf420, with a crash during it. An only voter's old disk was then quarantined.

In three of six first starts, killing one controller in the first seconds and then restarting all left the cluster waiting for `_trust_local_log`, although no disk was lost.
boot-1 records that cost. [confirm-2](bugs/confirm-2-restore-of-rolling-backup.md) is a cost of stale-1 that was not recorded.
