# Follower lag on the leader, tasks and the slow log

**The leader asks its followers.** `_ccr/stats` on a leader showed 0 while a follower was 12 s behind. It now sends the target's index UUIDs to a seed of each
remote cluster, which answers with the bound that its own `_ccr/stats` gives. A follower that does not answer makes the total null, after up to 5 s for each of three seeds.
Rejected: deriving the lag from retention leases, which show what a follower has fetched, and neither its catalog nor a paused index's age.

**A task is a search at its coordinator.** Cancelling it takes the path of a client that disconnects, which already reaches the other nodes. Shard-level
tasks would cost an entry per shard and search, and could not be cancelled alone.

**The slow log is off by default,** because a query's body can hold personal data that `_erasure` does not reach in a log.
