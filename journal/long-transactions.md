# Leases during long transactions

A controller's transactions, its leases and its votes shared one thread. On a starved machine that thread got 2% of a core, single transactions outlasted the lease,
and the regions [replaced each other](bugs/overload-4-starved-regions-depose-each-other.md) for as long as the load ran.

## Options

| Option | Verdict |
|---|---|
| A higher priority for the thread | It needs a privilege, and only moves the threshold |
| An election delay that grows with the recent promotions | Not built. The lease would still lapse, and a real second outage could exceed the minute |
| Split every transaction | Not built. In the new leader's profile, the promotion had 46 samples, the merges 47, mirroring 32 and the scans of lifecycle, windows and freezing 58, and the largest step of a merge had a third of it. Each would need a stored cursor, and a merge that is half applied would be visible to deletions, tail recovery and retention. At 2% of a core, a batch of 0.3 CPU seconds still outlasts the lease |
| Run the whole agent on another thread | Not built. A promotion and a change of the leader are transactions of the agent itself, and a vote needs a commit |
| Renew from the committed state on another thread | Chosen |

A promotion's time therefore still grows with the streams and plain indices, and a merge's with the unfrozen shards. Catalog changes wait for them, and writes to existing shards do not.
A batch now ends after a response that took 100 ms, so the merges of two members are separate entries.

## The rules

`FallbackRenewer` acts only in a group, and only once the agent has not run for 0.5 s.

| Role | What it does | Limit |
|---|---|---|
| Follower | Answers the leader's requests on the thread that received them | The grant must be unexpired and committed |
| Leader | Requests grants and extends the nodes' lease. Before its first lease, the requests keep the members' timers from running out | 60 s, and never during a delayed commit, so that hung disks still cause a failover |
| Winner of an election | Sends `won_epoch`, for which each voter defers its own election by 5 s | 30 s |

Both threads share one expiry, in `OwnGrant`. The renewer can only extend a grant that the agent has made. The agent ends that possibility under the same lock before it releases the grant, stores its remainder or acts on its expiry.
So one member never has two grants in force, as before. The renewer extends no freshness, so reads with `max_staleness` still fail during a long transaction.

A follower also restarts its timer until it has entered a new epoch, and defers its election if the leader's request finds it after a stall of 2 s. The leader then asks for no lease, because its last request timed out.

Members of 0.4.0 ignore `won_epoch` and handle the other requests as usual, so none of this needs a feature level.

## Measured

The script of overload-4 on one core of an otherwise busy machine:

| Build | Promotions | Longest gap between acknowledged bulks | Events acknowledged |
|---|---|---|---|
| 0.4.0 | 6 | 66.7 s | 21,601 |
| With the renewer, and the thread priorities of 0.4.0 | 1 | 38.6 s | 72,512 |
| The same, with 48 search clients instead of 24 | 1 | 53.0 s | 64,000 |
