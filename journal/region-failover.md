# Electing a region

The figures and their method are in `docs/failover.md`. Alternatives without figures were rejected by argument.

## Leases and votes

A Raft group across regions would elect a leader but not fence its data nodes, so a lease is needed anyway. With the lease,
an election needs only one persisted vote per cluster. Grants stay in memory, and a new controller assumes that one has
just been made; persisting them would cost 2.5 Raft entries a second. The price is up to 15 s more if a voter's controller
fails during the outage. Takeover took 17.2 s and 18.0 s with 400 streams, of which 15 s is the lease.

Details that turned out to matter:

- A cut-off follower that voted for itself would refuse the leader's lease on its return, and the loss of the other
  follower would then stop writes. So there is a pre-vote, and a candidate's own vote is its promotion.
- A vote whose response is lost blocks the old epoch on that voter. Separate ballots and epochs would let the leader go on
  in its epoch, but then a cluster's epoch could move backwards. The leader instead wins a new epoch, at the cost of a rollover.
- A leader that can send but not receive would renew grants forever and never hold a lease. It asks for one only if its
  previous request was answered.
- That re-election first used the same 5 s delay as the first follower. In 2 of 60,000 simulator seeds the two voted for
  each other and withdrew, forever. The 40 seeds of the agent's own test had not shown it. The leader now waits 1 s longer.

## Switchover

Waiting out the lease would pause writes for 15 s. The leader instead commits a fence, confirms that every shard's primary
has seen it, and votes for the successor, which releases the other grants. That takes 1.1 s with 400 streams.

The first version called the successor drained when each of its shards was as long as the leader's. The simulator found a
wrong answer: a former leader's forked log can be long enough without holding those operations. Ends now count only after
the digests have matched.

## Deleted, or never arrived?

After a failover, an index that only one side has was either deleted on the other or never reached it. Guessing wrong
destroys acknowledged data or resurrects deleted data. Tombstones would grow by 9,600 a day and could never be dropped while
a region is dark. Each index instead carries the cluster and version that created it, and each cluster a version vector. A
follower with narrow patterns breaks that rule, as it has seen indices that it does not hold; it marks its catalog partial,
and nothing is deleted on its word.

Templates and credentials have no such stamps and are rewound to the new leader's. At first an isolated leader kept
acknowledging changes to them; now they need the lease too.

## Open: promotion is linear in the number of shards

It rewrites every index and starts a term on every shard, which keeps a role constant within a term and the replication
code simple. The metadata change alone takes 2.2-3.3 s at 25,200 shards and 5.4-6.7 s at 100,000. That fits the 30 s
takeover but misses the 2 s switchover at full scale. Deriving an index's role and tail sources from the cluster's epoch
would make it linear in the number of streams.
