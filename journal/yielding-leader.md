# A leader that cannot write

A region whose controllers run while its data nodes are dead, or their disks hang or are full, is dark to every writer. It [kept its lease](bugs/takeover-5-leader-that-cannot-write-keeps-lease.md).
The options without figures were rejected by argument.

## How it gives way

| Option | Verdict |
|---|---|
| A switchover, which took under a second by hand with hung logs | Its fence and its vote need commits, and its drain needs every primary, so it fails with dead nodes or hung controller disks. A forced one leaves the group |
| The leader requests no lease, and the members replace it as a dark one | Chosen. It costs the 15 s of the lease, but adds no path by which two leaders could acknowledge, and members of any release take part |

## When

`WriteTargets.canWrite` is false if no shard that new documents go to has a live primary and a majority with working disks and free space, or if a commit has kept the controller from checking that for 10 s.
`GET /_failover/writable` also fails while primaries are being elected, and during a long transaction. Those two do not count: starved regions show them after every promotion, and would replace each other.

| Rule in `WriteAbility` | Without it |
|---|---|
| The leader has been unable to write for 10 s | The restart of a node would cause a failover |
| A member has been able to write for 5 s and says so, and a majority answers | With every disk full, the regions would take turns, and none would have the lease that a deletion needs |
| A member that cannot write ranks behind one that is paused or stale | Two regions that cannot write would hand over to each other |
| A yield lasts until the leader can write, or for 40 s | One lost response would renew the grants and restart the wait |
| A cluster that has yielded offers itself again after 1 minute, which doubles up to 16 | A load that stalls the logs of whichever region leads would move every 30 s |

A member of 0.4.0 never says that it can write, so a leader does not yield to it. The backoff is in memory, and a new Raft leader forgets it.

## Cost and limits

- Writes resume after about 26 s with dead nodes and 33 s with hung logs, which count as hung after 5 s (one run each).
- The successor is `incomplete` until the former leader's shards can hand over their tails.
- A leader with one working write shard among many stays. A follower's hung log shows only while it has records to write, so such a follower can be elected, and then yields too.
