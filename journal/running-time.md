# Running time

## Problem

Ages were differences of wall-clock times, read by whichever node led the controllers. With a 60 h policy, a Raft leader
that was 72 h ahead for 4 s deleted about 4,500 of 12,500 events in three regions and their stores, all under a minute
old. A jump of a year that was then corrected stopped rollover and retention, because stored times lay in the future. A
jump of 13 h on a primary ended a 12 h retention lease. The simulator had clock jumps, but no policy to expose them.

## Options

| Option | Why it was or was not taken |
|---|---|
| Compare the leader's clock with its peers' and refuse to delete on disagreement | A region shares one time source, so all its nodes can be wrong together, and a single node has no peer. It also stops the lifecycle while the fault lasts. It became the alert instead |
| Detect jumps against the monotonic clock | It misses a clock that is already wrong when a process starts or a follower is promoted |
| One running time for the catalog, which followers copy | A follower's clock then jumps when it joins, returns or changes leader. Take an index stamped under a leader whose clock lost two days to downtime. If its holder then follows a leader that lost none and lacks that index, the index ages two days at once. Local indices, pins and leases jump too, so each jump would need a rewrite of them |
| **One running time per cluster, with ages converted at the border** | Chosen. The clock never jumps, and safety is local: an imported age is at most the real one, and afterwards grows no faster than real time |

The price is that a promoted follower's ages lack its own downtime. A follower that was dark for three days keeps the
generations of that period up to three days longer.

Adoption first kept the age that an index had on the new leader. Without a failover group, though, the former leader can
write to that generation for days after the promotion rolled it over, and those events would have expired with it. The
younger of the two ages now wins. It has its own field, because moving the rollover time would also have widened the
retry window of every generation in between.

The Raft leader stores its time every 10 s and with each creation, rollover and deletion. A second would have let nodes
expire leases from the stored value, at the cost of a metadata delta per second for every node and follower. The
controller expires leases and pins instead, which also removed the timers of idle primaries. One step of the monotonic
clock counts for at most 10 s, because a suspended virtual machine can move that clock too.

## Indices of the first release

They have only wall-clock times, and nothing records when the old release last ran. At the first start, three days of
downtime and a clock that is three days ahead look the same.

- Trusting the clock keeps ages exactly, and repeats the original fault once.
- Continuing from the newest index's creation never deletes early. It loses up to a rollover interval of every age, and
  all of the age in a cluster with one generation.

The clock is trusted if it is at most two hours past that creation. Running time starts at that wall-clock value, so old
times need no rewrite. Times in the future are set to the present.

A first plan had no gate on the feature level. It was wrong: an old follower copies unknown fields without converting
them, so it would hold times of another cluster's clock. Until the level is raised, imports drop running times.

### Wall-clock times still deleted early

We had taken the two hours for the only exposure. The cause was wider: retention subtracted a stored wall-clock time from a running
clock that another wall clock had started. Each of these cases deleted early in `RetentionTest`, under a policy of 60 h.

| Case | Error of the age |
|---|---|
| The clock is 1 h ahead at the upgrade. Followers inherited the error | 1 h |
| A follower is created with a fast clock and mirrors a leader of level 1 | The whole offset, up to ten years in the test |
| A leader of level 1 rolls over while its clock is 50 h behind, and a follower is promoted | 50 h |
| A follower's clock is 50 h ahead, and its new local index makes that look plausible at the upgrade | 50 h |

Retention now compares wall-clock times only with each other. At the upgrade the cluster stores one pair: the newest creation time,
and the running time by which that creation had certainly happened. An import at level 1 gives the index its own retention start, from
the least age that the source can show. A rollover that a follower sees happen has age 0.

| Option | Why it was or was not taken |
|---|---|
| Start the running clock at the newest creation | It is the least code, but every write index would restart at age 0 and roll over late |
| Give every index a retention start at the upgrade | At level 1 each index carries its mapping, so one Raft entry would hold the whole catalog. In batches, old followers would copy the values unconverted |
| Give an imported index age 0 in all its times | The retry window of an old index follows from the differences of those times. It would grow to nine generations |
| **Keep the times, and delay only the start of retention** | Chosen. Rollover and displayed ages are as before |

The price is that old generations are deleted later, once, by the time between the newest creation and the upgrade. Nothing that the first
release stored tells that time from a clock error. A clock that jumped between two creations under the first release stays undetectable,
because the stored times are the only evidence of those ages.

## Retention

The old loop stopped at a stream's first unexpired generation that had the write index's policy, so one future time or
one generation with a shorter policy behind it was missed. A scan of 70,000 indices each second would be correct, but
costs work when nothing changes. Deadlines are now in a sorted set that each committed delta updates. An index is checked
again before its deletion, because a policy change in the same batch is not yet in the set.

A stream whose policy has `delete` but no `rollover` was kept for ever. Rolling it over implicitly at `min_age` would
make the policy work. It would also make a stored policy with `min_age: 0`, meant for manual rollovers, delete every
event within seconds of the upgrade. Such a policy is refused instead, and stored ones behave as before.

Without a group, retention pauses after a promotion, and putting the policy again ends the pause. That pause had hidden a second
hazard. The promotion dates the rollover of the former leader's write index, but that leader can keep writing to it. Once the new leader
had expired the generation, its marks made the returning leader drop its copy, with events of any age. Pausing everything until
`accept_loss` would fill the disks, and adopting the expired generation again would need a tombstone for each expiry. Retention instead
keeps that one generation per stream (`UnfencedLeaders`). The index's `incomplete` flag is not enough to find it: a former leader that
returns empty clears the flag, and can still return with its disks. The proof of its epoch decides too.

A clock skew is a metric and an alert, but no health problem, because it no longer puts any copy at risk.

## Ages from 0.1.0

At the upgrade, ages continue from the wall clock. If that is more than two hours past the newest index's creation, they continue from that creation instead.
Retention counts no time from before that upgrade, since any part of it could be a jump of the clock. An index of 0.1.0
is therefore kept for up to twice its `min_age`, and a follower counts from when it first mirrors such an index. If the disks
cannot hold that, delete the oldest indices by request.
