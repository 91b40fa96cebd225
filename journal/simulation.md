# What the simulator found

## Design

The protocol classes are I/O-free, so the simulator hosts them unchanged. Three choices kept it small and fast, at about
33 ms of CPU per seed:

- The index is an immutable linked list that only the logging primary extends. "Gap-free, duplicate-free prefix" is then
  a pointer comparison on every apply, and a disk image or stored commit is a reference.
- Raft is a model, because Ratis has no injectable clock. The model keeps the two behaviours that matter to its callers:
  an entry in flight may or may not commit, and a deposed leader keeps answering.
- Planted bugs are text replacements compiled in the test. Switches in production code would have shipped the bugs.

## Bugs in the protocol

Rates are failing seeds among those run when the bug appeared.

| Rate | Kind | Cause | Fix |
|---|---|---|---|
| 59 / 4,000 | Wrong answer | When `incomplete` cleared, a copy without the recovered tail passed `max_staleness` with an older mark | Void marks from before the flag cleared |
| 3 / 10,000 | Wrong answer | A switchover compared log ends. A former leader's forked log was long enough, so it was promoted as drained | An end counts only after the upstream digest matched in this term |
| 2 / 12,000 | Uncommitted data | After a flush, replay skips records that were later truncated. An intermediate reset beyond them raised the committed end | Only the last reset counts, and only to detect loss |
| 5 / 1,500 | Outage | An election needed an empty voter, its commit was lost, and only an active primary uploads | The voter replays history after one failed bootstrap |
| 9 / 10,000 | Outage | An imported commit was lost before any copy installed it; every candidate waited for it | The candidate discards it if another region has the data |
| 1 / 100,000 | Outage | The same cycle with a diverged voter, which cannot replay | An elected primary discards a damaged commit |
| 3 / 1,500 | Outage | A killed boot's registration committed after its successor's, so the live node counted as dead | A node whose session is superseded exits |
| 1 / 20,000 | Livelock | Removing the primary chose an empty successor, which nominated the old one and reversed the change, ten times a second | Hand over first, then remove |
| 2 / 100,000 | Livelock | After a failed region election, the old leader and the first follower had equal timeouts and kept voting for each other | The old leader waits 1 s longer |

Three of the nine share one cause: repairing the store needs an active primary, and activating one could need the store.
Comparing the model with the server showed a related gap: real downloads retried without limit, and the first two of those
fixes act only when a download aborts.

## False alarms

- A paused node replayed term 1 and started writes on an empty log. It could commit nothing; the check now covers only the
  current term's primary.
- Lost writes with two voters were double disk losses. An elected primary counted as reliable before syncing what it had
  caught up on, so the injector destroyed the other copy. It now counts only after the sync. Three more seeds destroyed
  the only voter of a shard created while two nodes were removed; the server quarantines such a shard.
- A late upload overwrote a rollback. The server records commits by compare-and-set, and the model did not.
- One commit held both a rollover and the loss of leadership, so the new order was never seen on a leader.

## How much a pass proves

The first run of seeds 1 to 100,000 had ten failures: three from the bugs above and seven false alarms. At commit ee27f7b
all of them pass.

The first scenarios had a fault every 0.1 to 2 s. 20,000 of those seeds missed the replay bug, and "an old disk votes"
failed only 4 of 1,500. A scenario with one index, 5 to 50 faults a second and false suspicions found the replay bug in
12,000 seeds, and moved the old-disk mutant's first failure from seed 318 to 45. Two checks became direct: durability at
the acknowledgement (fsync mutant, seed 476 to 1), and shard freshness without the catalog's bound (510 to 25, together
with the new scenario).

Four subtler mutants caused no safety violation in 3,000 seeds, so a pass is weak evidence for these rules:

| Mutant | Result |
|---|---|
| Commit inherited records before the term's start is on a majority | Undetected |
| Stop abstaining before the catch-up is durable | Undetected |
| Ignore the outgoing voters | One liveness failure |
| Keep voting after truncating without known terms | One liveness failure |

## Sweeps

These are in the default mode, and no range was run twice.

| Commit | Seeds | Failed |
|---|---|---|
| 0d6ab027 | 100,000 from 70,000,000 | 17: four of [liveness-1](bugs/liveness-1-simulated-node-replaces-its-registration.md), one each of seeds-2 and classifier-1 to classifier-3, and the nine of [classifier-4](bugs/classifier-4-untraced-seeds.md) |
| 3a5df86e | 5,000 from 91,000,000 | 0 |
| 4d6df37c, with the code of 57bab3df and its two parents | 5,000 from 91,005,000 | 0 |
| 14aaff75 | 5,000 from 91,010,000 | 0 |
| 82a604e6, with the change of a45bc4db | 1,000 multiples of 5 from 91,020,000 | 0 |
| 315aa352 | 15,000 from 91,030,000 | 0 |
| beb91dd2, whose checkers have narrower exemptions | 5,000 from 97,000,000 | 1: [checker-1](bugs/checker-1-release-and-promotion-in-one-step.md) |

The first row's rate predicts fewer than one failure in 5,000 seeds, so one clean sweep of that size is weak evidence. The fix of
[restore-1](bugs/restore-1-restored-leader-without-evidence-loses-write.md) shows the same: it made the checker's model of a deleted event obsolete, which 10,000 random
seeds missed and `ScriptedFailoverTest` found at once.

These are of `--local`, since its operator deletes the unfollowed indices that block a promotion.
[Earlier sweeps](limits-of-index-identity.md#sweeps-of---local) correspond to `--reunions`.

| Code | Seeds | Failed |
|---|---|---|
| 265e6c25, with a first version of identity-6's fix | About 820 from 96,000,000 | 2 stalls: [identity-10](bugs/identity-10-repeated-tombstone-blocks-merge.md), and [identity-11](bugs/identity-11-former-leader-keeps-expired-index.md), which is not fixed |
| With identity-10's fix | 300 from 96,001,000 | 0 |
| The changes up to 7042c10f, built before their last rebases | 5,000 from 96,002,000 | 1 stall: [liveness-2](bugs/liveness-2-leader-waits-for-abandoned-switchover.md) |
| With the fix of probe-2 | 1,550 above 97,000,000 | 2 stalls: liveness-2 |

The second row's code also passed 400 multiples of 5 from 96,500,000 in the default mode.

### All modes

Each cell is a number of fresh seeds, the first of them, and the failures. A million is written M.

| Code | Default | `--local` | `--reunions` | `--undelete` | `--catalogs` |
|---|---|---|---|---|---|
| 7c4828c5 | 5,000 from 114M: 0 | 5,000 from 110M: group-1, identity-13 | 1,500 from 111M: identity-11 to identity-13, and checker-1, which hid identity-14 | 1,500 from 113M: 0 | 1,500 from 112M, and 1,500 with `--local` from 112.1M: 0 |
| e0c00ece; `--reunions` and `--undelete` with most of 0abaec25 | 5,000 from 116M: 0 | 1,000 from 115M, before its rebase: 0 | 1,500 from 118M: checker-2 | 1,500 from 117M: 0 | |
| ac521880 with the changes of 0abaec25 | | 5,000 from 120M: 0 | 1,500 from 121M: checker-2 | 1,500 from 122M: 0 | |
| 8bd89784 | 5,000 from 124M: 0 | 5,000 from 125M: identity-15 | 1,500 from 126M: checker-2 | | 1,500 from 123M, and 1,500 with `--local` from 123.1M: 0 |
| 33a11d00 with the changes of fd58ed15 and 0f311768 | | 5,000 from 128M: 0 | | | |
| 0f311768 before its last rebase, with frozen indices | 1,500 from 131M: 0 | 1,500 from 130M: 0 | 1,500 from 129M: 0 | Under 600 from 132M: [checker-3](bugs/checker-3-released-copies-of-voided-deletion.md) | 1,500 from 133M: 0 |

`--local` failed 3 of these 22,500 seeds, each by a fault of the product, and `--reunions` 7 of 7,500. One clean sweep of either size is therefore weak evidence.

At f71d8eab, `--local` passed 5,000 seeds from 142M. The default mode failed one of 5,000 from 141M, and `--freeze` one of 2,000 from 143M, both by [freeze-1](bugs/freeze-1-merge-retry-meets-frozen-index.md).
At 87341596, the default mode failed one of 5,000 from 144M, again by freeze-1. `--reunions` passed 1,500 from 145M, and `--undelete` failed [two](bugs/undelete-9-snapshot-succeeds-before-tail.md) of 1,500 from 146M.

With the fixes up to 4e198dc9, built before their last rebase, the default mode passed 2,000 seeds from 156,210,000. `--local` failed 7 of 2,000 from 156,220,000 and `--reunions` 4 of 2,000 from 156,230,000, all as [liveness-3](bugs/liveness-3-retained-deletions-stay.md) does.

After the simulated upgrade moved to levels 3 and 4, the random seeds had not detected the mutant *a grant counts for reads without reports* after 30 minutes on two cores. It needs a restored voter
and a successor that is cut off at the same time. A script now does that, and detects it with each of five seeds.

At 8ab20875, `--freeze` passed 300 seeds from 153,010,000, and the default mode 500 from 153,011,000. With the fix of [late-1](bugs/late-1-removal-precedes-proof.md) before its rebase, it passed 450 and the default mode 300.

**The mutant *a copy answers before replication has processed a failover* was removed,** which weakens the check. It survived over 500 seeds with region faults, and every script. The rule that voids freshness from before
the leader became complete probably hides it, and the seeds below level 3, which lacked that rule, are gone. That is a guess. `UnprocessedFailoverTest` tests the rule directly, but does not show that it is needed.

At 8cfc7491, `--local` passed 5,000 seeds from 158.4M. The default mode failed [one](bugs/retention-3-merged-generation-keeps-shorter-policy.md) of 5,000 from 158.3M.

At b665f632, `--freeze` passed 600 seeds from 160M. With the exact check of a joiner's version, the seeds that fail whole regions passed 1,500 from 5; a sweep from 161M was stopped after it had found [versions-3](bugs/versions-3-lower-versions-of-many-boots-displace-tail.md).
With that fix, they passed 500 from 162M, `--names` 500 from 163M, `--undelete` 150 from 164M and `--freeze` 300 from 166M. `--reunions` failed [one](bugs/tombstone-4-repeated-uuid-tombstone-blocks-merge.md) of 200 from 165M.
With both fixes, `--reunions` passed 700 from 167M, `--local` 500 from 168M, `--catalogs --local` 700 from 169M, and the seeds that fail whole regions 1,000 from 170M.

## The scenarios

| Share of seeds | Scenario |
|---|---|
| 24% | Three to six nodes per region, with home as the fixed leader |
| 24% | The same in a failover group, with region outages and manual promotions |
| 32% | One index under 5 to 50 faults per second, which interrupt its elections and voter changes |
| 20%, the multiples of 5 | Regions of one or three nodes, with or without a group, under two minutes of the faults of whole regions |

A region loses data on one node at a time: the next loss waits until every voter has caught up. A crash meanwhile can quarantine a
shard, which the operator then repairs with `accept_data_loss`; no invariant excuses a lost write for that. Some faults of whole regions are
sequences that random choice would rarely produce, such as restoring the voter of an election and letting it reach the deposed leader.
Afterwards a simulated operator follows the [runbook](../docs/failover.md#runbook). It accepts a loss only for an epoch that can never be proven.

In half of the seeds that fail whole regions, users also change policies, templates and the policies of indices on every leader.
`--catalogs` runs those commands on three catalogs without nodes or a group. Its followers keep local data, templates and policies, and
promotions, reports and mirroring occur in any order.

With `--local`, three regions without a group also create, unfollow, write to and delete streams and indices of the same few names, and
change their patterns, under partitions, restarts and promotions. Further promotions or a new group then unite the catalogs. When either is refused, the operator deletes the unfollowed indices.
With `--reunions` in place of `--local`, it forces the promotion instead, which joins their copies. `LocalDataChecker`
requires each write in an index or in the conflict stream, unless a request removed it by the rules of [the catalog](../docs/catalog.md). `--catalogs --local` adds
the unfollows, deletions and patterns to the changes of templates and policies.

`MAJORITY_DURABLE` is checked until the first fault, and `CONDITIONS_HOLD` until the first `accept_loss`, restore or manual promotion. On 30 idle cores, 5,000 seeds take about 75 s.
