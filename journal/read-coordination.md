# Coordinating reads

## Problem

A search must use a nearby copy, survive slow and starting ones, and never claim freshness that it lacks. These choices
come from reasoning and fault tests; only the cost of a thread switch was measured (`search-execution.md`).

| Question | Rejected | Chosen, and why |
|---|---|---|
| Phases | Query, then fetch | One round trip. A stream's generations share nodes, so a second phase rarely saves bytes. Deep pages over many nodes pay for this |
| Pruning by time | Bounds in the catalog | On the data node, by segment. A late event can enter any generation, so only a fresh copy knows its bounds |
| A starting copy | Treat it as empty | Repeat the whole read for up to 10 s. Treating it as empty is a silent gap |
| Hedging | Per shard | Per node request, because a node's shards share one hit queue and result. An overdue node is avoided until it answers |
| Scroll state | In the id | On one node. Clients that repeat the first id would otherwise loop forever |

## A wrong answer that the fault tests found

`min_checkpoint` first compared only shard ends, and treated an index that a fresh catalog lacks as deleted. Both fail
after a promotion: the new leader may never have heard of the index, or may reach the same end with other operations. An
isolated leader rolled over and acknowledged a write, and its successor answered that token without it.

The token now carries the epoch. Ends suffice only where one history is certain: in the first epoch, or on the leader of
the token's epoch. Elsewhere the token asks for `max_staleness=0`. That costs follower reads one freshness round after
the first failover, and needs no second proof mechanism.

## What searches waited for

The goal is a p99 of 50 ms through a rollover and with a node killed. Part of the earlier 112-2,787 ms was the load driver's own
delay. The rest had these causes:

| Cause | Change |
|---|---|
| The catalog shows a new backing index before the protocol thread has created its copy. A search then failed on all three nodes, and repeated its work on the older generations at each retry | It waits up to 100 ms for the local protocol thread. Found by reading the code; its gain was not measured alone |
| After a rollover, untaken branches deoptimize the search path, and the compiler takes 0.8 cores per node for 10 s | Less inlining, in `bin/jvm.options` |
| A restarted node opened its port at once. Clients returned to it while it loaded classes, interpreted and caught up | It first searches its own write indices |

Treating the missing copy as empty would avoid even that wait. It was rejected, because an index that a follower has only just
begun to follow is not empty, and the rule that tells the two apart belongs to the protocol.

One region of four nodes on six shared cores, 400 streams, 2,400 searches/s through three of the nodes. The worst p99 of a 5 s
interval, in ms; one run before the warm-up and one with it:

| Event | Before | With the warm-up |
|---|---|---|
| The fourth node is paused for 5 s | 3.9 | |
| It is killed, and restarted | 10.6 | |
| All streams roll over | 22 | |
| A node that clients use is killed | 95 | 40, 16 |
| That node restarts | 1,293 | 6.3, 6.5 |

The warm-up took 2.3 and 2.6 s. Answering 503 meanwhile would have been simpler, but a closed port is what clients and load
balancers already handle.

## Warming up with real searches

A restart still raised p99 search to 160 ms in the main job. The warm-up's own term queries left aggregations, text and geo queries cold.
Two regions on six shared cores, two of them for the restarted node; 1,500 searches/s, whose p99 per 5 s is normally 4-15 ms:

| Warm-up | Worst interval after the restart, ms |
|---|---|
| Its own term queries | 21, 27, 51 |
| Those, then declining and replaying the clients' searches, as a joining replica does | 18, 23, 23 |
| Other nodes' recent searches, some of them declined and so forwarded | 53 while they ran, then 7.7 |
| **The same on local copies only** (4881b4d) | 13, 13, 12 |

Declining gained little here: with the port open, the replay, the compiler and the HTTP threads competed for two cores, and
requests waited 6-15 ms for their turn. Forwarded warm-up searches probably ran cold code on the other nodes, which had only ever
read locally. Requests to a temporary loopback port, to load the HTTP classes, had no gain that these runs resolve (7.7 and 37 ms, the latter on
a saturated machine), and were removed. The warm-up takes 4-4.5 s. The interval of the kill was 14-80 ms in most runs of either version and
170-290 ms in three; its cause was not found.

## The remote path

A search on a node without a copy took seven thread switches, and its hedging timer woke another thread twice. Short searches now
run on the transport threads under the rules of `search-execution.md`, and the timer is a wheel with 10 ms ticks. On the cluster above,
a node's HTTP, transport, search and timer threads went from about 380 to 270 ms of CPU per second. Those were different runs on a
noisy machine, and the second also skips the placement lookup for local copies.

That lookup was 10% of a search over 50 generations, which cost about 800 us with 100 streams. Term lookups were only 16%. The rest
is cache misses on each shard's objects, so fewer, larger generations help more than faster segments would.

With six nodes, so that half of the shards are remote, and 1,800 searches/s, one 90 s run held all five events above. Its p99 was 13 ms. The worst
intervals were 8 ms for the pause, 20 for the other node's restart, 34 for the rollover, and 117 when a node that clients use was killed.
The cause of that last one was not found; killing a node that clients do not use gave 7.5 ms.

## Cold copies and nodes

Unless a read has a `preference`, these copies answer it only if no other can:

| Copy | Until |
|---|---|
| A new or restarted copy, unless it [started with its shard](bugs/fleet-8-new-shard-declines-searches.md) | It has once been less than 1 s stale, or for 30 s |
| Any copy on a node that has run few searches since its start, once a search covers 100,000 operations that it restored or downloaded | The node has replayed the searches that it passed on 5,000 times in all, or for 10 s |

In a cluster with over 100,000 uploaded operations, a starting node first repeats a sample of other nodes' recent searches. It
opens its HTTP port once its copies have caught up and it has run up to 7,680 of them, or after 10 s. Every node keeps 256
search bodies in memory for this. If no node has any, as after a restart of all nodes, and the cluster has over 5 million uploaded operations,
the node instead searches for values of a few stored events, for up to 5 s.

## Hedges and counters

A running read reports its progress. If it is silent for 20 to 30 ms, or later for half of its age, its shards
are also read elsewhere, and the node is avoided until it answers. A coordinator does so, or replaces a node that answered 429, for one read in 20, after a burst of 20.
Other silent reads are repeated after 1 s. A node with over 2,048 reads in progress waits only 1 s.

With a `range` on `@timestamp` and no `min_checkpoint`, no node is asked for the frozen
generations outside it, unless they were restored, or a failover or boot lies between their creation and their freeze. A leader's node reports an index as missing only after the controller has confirmed
its catalog, which takes about 200 ms, and answers 503 if none does.

| `convoy_read_NAME_total` | Counts |
|---|---|
| `attempts` | Coordinated reads. Divide the others by it |
| `local_requests`, `remote_requests`, `hedges`, `failovers` | Nodes asked, and why again |
| `routed_shards`, `checked_shards`, `opened_shards` | Shards handled one by one |
| `rescanned_shards`, `restarts` | Shards visited after a change; reads that moved to a search thread |
