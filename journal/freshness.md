# Freshness without synchronized clocks or per-shard traffic

## Problem

`max_staleness=2s` promises every write acknowledged more than 2 s ago. Equal checkpoints do not prove
that: a follower that is cut off still matches the last checkpoint it heard (Elasticsearch issue 89991).
The proof has to pass through up to three hops, and an idle shard may cause no traffic.

## Options

| Option | Cost |
|---|---|
| Ask the leader on each read | 80-140 ms per search |
| Wall-clock timestamps in the log | Wrong by the clock skew, and idle shards need filler records |
| A heartbeat per shard | 25,000 shards x 8 subscriptions x 10/s = 2 million messages/s |
| **One probe per node pair** | About 60 bytes each way per 100 ms, whatever the shard count |

## The design

The receiver sends its own monotonic time. The source first sends every changed committed end, then
returns that time minus the age of its own knowledge. Only durations cross between clocks. A primary's
knowledge dates from the last time that a majority echoed while subscribed in its term, and only counts
under the region's write lease.

Ages differ by shard, because shards have different voters. One answer carries the worst age. A shard
more than 700 ms older than the freshest is switched off with a message of its own, so that one
leaderless shard does not age the rest.

A time counts once the copy has applied the end that came with it. The copy always keeps the oldest unreached
mark: a copy that always lags a little would otherwise never reach any. [one-slow-node](one-slow-node.md) added the newest marks, and vouches for lagging shards.

A new backing index has nobody's word for one round trip, which would fail fresh reads at every
rollover. It starts with the freshness of the last catalog that lacked it, since no write to it can be
older than that.

The probe is also the pull: followers get committed records only in answer to one, which batches 100 ms
of every shard into one frame and one fsync.

## Idle copies

An idle shard caused no traffic, but each tick and probe still visited its copy, feeds and subscription. That is
negligible at 375 copies per node, and took a fifth of a core at 10,000.

A copy with nothing left to send, apply, flush, merge, upload or report now joins a group of copies whose freshness has
the same evidence: one source session, or the same voters' sessions. A VOUCH or tick updates one value per group, and
readers take it from there. Any message or placement change first makes the copy active again, which fixes its
freshness at the value reached. A copy may join only if it is already as fresh as the group.

Two regions of three nodes with 9,900 empty shards; cores per node in three intervals of 10 s:

| | No shards | Leader | Follower | Per copy, us/s |
|---|---|---|---|---|
| Before | 0.07-0.09 | 0.24-0.27 | 0.20-0.23 | 13-20 |
| After | 0.06-0.08 | 0.07-0.08 | 0.07-0.09 | About 1, within the noise |

The first version passed 3,000 simulator seeds, and so did a mutant whose idle primaries vouch without a majority: the
simulated clients never stopped writing. With writes in bursts that mutant still survived until seed 2,440, so a scripted
fault now covers it. A new check, that all copies become idle in the end, failed in 158 of 3,000 seeds: a former leader keeps
its successor's lease until it expires. Lease expiry is now a sorted queue per node.

A paused follower's copies stay active, because they have no session. The controller's survey still reads each copy's end once a second.

## Answers without a bound

Some answers in loaded benchmark runs had reported no bound. The benchmark now counts them, but the old code gave none in eight
runs on six cores (about 500,000 answers, through rollovers of 400 streams, a restart and joining replicas). So the guess that a
rollover causes them was not confirmed. Logging every unbounded reading, and reading the code, gave three ways to get one:

| Cause | Evidence | Change |
|---|---|---|
| The first index of a stream, and any plain index, inherited no mark | 2,100 readings by the leader's statistics as 400 streams were created | It inherits on the leader, and on a follower whose catalog listed every index |
| A new copy was readable a few instructions before it got its inherited mark. A preempted protocol thread widens that | Read in the code | The mark comes first |
| A moved, restarted or downloaded copy serves once it has caught up, but its first mark comes with a later probe, and none comes while its shard lags the freshest by 700 ms | Read in the code. A new search replica answered 5.8 s stale | It declines reads until it has once been under 1 s stale; afterwards the worst was 0.44 s |

Refusing reads until a copy has a bound would leave a follower that restarts during its leader's outage without any. So a
declined read goes to the other copies, and if all decline, the next attempt takes any. A copy stops declining after 30 s.

A follower outside a failover group still reports no bound for the first half second of a new stream. It cannot tell a new index
from an old one that a new pattern revealed. One run of the main job on the new code and a quiet machine counted none.

## A vouch from a restored leader

A read's bound is the older of the copy's freshness and the catalog's, and `incomplete` comes from the catalog. That assumes that a
vouch for a later time includes one for an earlier time, which a restore breaks. In seed 1003380 at 68f96b46, a follower's node was
paused from 71 s to 97 s and missed 67 operations. Its catalog was complete and fresh as of 93.6 s. The leader was restored at 93.8 s,
and at 99.4 s its empty primary vouched for the equally empty copy. The leader knew that it was incomplete, but the follower's catalog
did not yet, so the copy claimed every write before 93.6 s. One seed in 100,000 showed it.

| Option | Verdict |
|---|---|
| An incomplete leader vouches for nothing | Followers would refuse `allow_incomplete` with a bound for as long as a region is dark |
| A vouch names the source's incarnation | The first idea, and wrong: a follower also learns incarnations from lease messages, without the catalog that says `incomplete` |
| A vouch names the source's completion id | Chosen. A session sends the id only when it changes, so steady traffic is the same, and feature level 1 never sends it |

The rule holds inside a cluster too, because a backup's state can lag its primary's. A node that is incomplete accepts any vouch, so
once it becomes complete it must not pass those on under the new id. `VouchCompletionTest` has one case for each of these hops.
