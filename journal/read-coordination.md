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
