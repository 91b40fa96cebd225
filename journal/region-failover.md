# Electing a region

The figures and their method are [at the end](#measured-times). Alternatives without figures were rejected by argument.
[Forgetful clusters](forgetful-clusters.md) replaces what this entry says about restores.

## Leases and votes

A Raft group across regions would elect a leader but not fence its data nodes, so a lease is needed anyway. With the lease,
an election needs only one persisted vote per cluster. Grants stay in memory, and a new controller assumes that one has
just been made; persisting them would cost 2.5 Raft entries a second. The price was 15 s more for each change of a voter's controller
during the outage, until the [remainder](bugs/takeover-3-controller-changes-postpone-takeover.md) of a grant without renewals was stored. Takeover took 17.2 s and 18.0 s with 400 streams, of which 15 s is the lease.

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

Under load, with a writer per region that sends a bulk to every stream about every 0.1 s, the longest gap per stream was
1.3-2.6 s in nine switchovers, under 2 s in seven. In a trace of three, the call took 0.95-1.0 s and the first bulk to the
400 new shards was answered 0.4-0.8 s after it. The same code took 5 to 22 s while other work oversubscribed its cores,
which at first looked like a regression; with fewer competitors, it and an older commit both took 1.9-2.6 s.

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

The versions in that vector were first state versions. A leader restored from an old disk reuses those, and a follower
then took its new indices for deleted ones. They now advance with the wall clock, and by at least one.

## Promotion was linear in the number of shards

One entry rewrote every index and started a term on every shard, which keeps a role constant within a term and the
replication code simple. That fit the 30 s takeover but not a 2 s switchover.

| Option | 25,200 shards | 100,000 shards | Verdict |
|---|---|---|---|
| One entry | 2.2-3.3 s | 5.4-6.7 s | Replaced |
| Derive roles and tail sources from the cluster's epoch | Not built | | A role would change within a term, on every node at once |
| Plain indices and the retry window at once, older generations in batches of 500 shards | 0.35, 0.37 and 1.27 s (the first in a cold JVM); all batches 1.8-3.7 s | 0.46 s; all batches 7.7 s | Chosen |

These are `MetadataScaleBenchmark`'s figures, in which 4,000 shards are in the window; hourly rollovers leave 400 to 800.
A former leader stays fenced, and no catalog is exchanged, until the last batch. Plain indices and the survey of log ends
remain linear. So does the work per node: with 12,000 copies on each of three nodes, 4,000 of them in the window, a
switchover took 6.4, 3.9 and 3.3 s. At the target scale a follower node holds 1,250.

## A restored or rebuilt leader

A leader refused a reader whose catalog version was ahead of its own, because a deposed Raft leader must not move a
follower backwards. After a restore that refusal could last forever. Committing an empty entry tells the two cases apart,
and the reader then gets a snapshot.

Following the runbook by hand with a region that was rebuilt empty under its old name exposed three more defects, which no
test had: the simulator replaces disks, never whole clusters.

| Defect | Fix |
|---|---|
| Given the group first, the first member led an empty catalog of its own forever, and ignored an auto-follow pattern | An empty first member joins when another member reports a later epoch |
| Told to follow before the promotion, it would have copied "home leads" from its follower and led that lineage. Found by reading; with the change above, its followers would have deleted their indices | It stays joining until another cluster leads |
| If it joined before its first message, its empty catalog passed for a recovered tail, and `incomplete` cleared without `accept_loss` | A source that joined in the current epoch is forgotten instead |

## A late acknowledgement is not a second leader

In simulator seed 5505, the only failure in 30,000, a primary was paused with its backups' replies queued. Its successor
committed the record, a switchover drained it to both followers and released the lease, and the primary then resumed and
answered. Waiting for every node would make each switchover with a dead node take 15 s. A limit on a write's age would
satisfy the simulator but not real processes, which can pause between any check and the send. A client sees only a delayed
response to a write that every region holds, so the invariant now dates an acknowledgement by its record's commit.

## A leader that succeeds itself

A leader elects itself again after an abandoned vote, or when an operator promotes it during a switchover. The grants name the
cluster, so that election waited for nothing. In seed 1088044 at 68f96b46, two voters of a shard were cut off from their controller
and still held the old epoch's lease. They acknowledged a write after the new epoch had, so origin order differed from real time.

The first guess was a fault of the checker, since only one cluster wrote and the shard's next election keeps the write. But a create
in the old generation is then removed in favour of an earlier delete in the new one. The leader therefore sets the switchover fence
for itself, and promotes once a survey confirms it or its own lease has ended.

## Measured times

These figures are of 0.1.0 (e5a97df), which had no read leases and no wait after a boot. A promotion without a group now takes up to 8 s
longer, and `incomplete` clears 15 s after a killed region has restarted. The runs had three regions of three nodes and 400 streams, with the emulator's default links, on an AMD EPYC machine. The first four rows
had 14 cores that other work shared, and the rest all 32. Run one with
`./mvnw -pl system-tests -am test -Dtest=FailoverBenchmark`. Each run also checks
[every promise](../docs/testing.md#the-history-checker).

| Event under load | Measured until | Three runs |
|---|---|---|
| Home killed | East has acknowledged a write in every stream | 17.8 s, 20.8 s, 23.4 s |
| Home silently cut off | The same | 17.4 s, 17.9 s, 18.6 s |
| Home reachable again, after either | Every shard is reconciled | 1.2-3.8 s |
| Promotion without a group, 2 s after home was killed | East has acknowledged a write in every stream | 0.51 s, 0.58 s, 0.59 s |
| Three switchovers | The end of any stream's longest gap between acknowledgements, sampled every 0.1 s | 1.1-1.4 s, 1.2-1.5 s, 1.3-1.5 s |
| 400 concurrent rollovers, twice (`ConcurrentRolloverTest`: two regions, a failing link) | The last response | 0.19-0.35 s, 0.21-0.38 s, 0.17-0.46 s |
| Promotion in the middle of them | A write in every stream after the call has returned | 1.3 s, 1.7 s, 1.7 s |

These times need spare CPU. On the shared cores, switchovers and rollovers took up to 2.6 s. With the cores oversubscribed,
switchovers paused writes for 5 to 22 s, and the promotion without a group took 2.9 and 3.7 s. The pause also grows with the copies per node: with 12,000, and no load, it was
3.3-6.4 s (`RecoveryTimeBenchmark` with 30 generations). See also [the controller's figures](metadata-log.md#recovery-times-and-large-states).

Failback sent the old leader 1,003,993 bytes for a difference that took 1,002,759 bytes to follow (`RunbookTest`).
[Tail recovery](../docs/tail-recovery.md) has the bytes of a large tail.

## The steps and their classes

The numbers are those of the manual's [diagram](../docs/failover.md#the-sequence-of-a-failover).

| Step | What happens | Code in `protocol` |
|---|---|---|
| 1. Lease | Every 0.4 s the leader's controller asks each member that answers it for a grant. A member, the leader included, grants to one leader at a time. A renewal waits for no Raft commit. Nodes get the lease with their heartbeats, and a primary checks it after each commit | `OwnGrant`, `Leases`, `RenewalPipeline`, `LeaderAuthority`, `NodeLeaseTracker` |
| 2. Election | Once its grant has expired, a member asks for pre-votes and then for votes. Each waits 2 s longer than the one before it. A vote expires with one lease | `ElectionTimer`, `Election` |
| 3. Promotion | One metadata entry begins the epoch, rolls the streams over and makes reads `incomplete`. It needs nothing from the old leader | `Leadership`, `RoleChanges` |
| 4. First lease | The new leader merges a member's catalog changes, and then counts that member's grant. Writes resume once each of its nodes knows the epoch or has lost its [catalog lease](../docs/controller.md#the-catalog-lease) | `CatalogAdoption`, `Leases`, `CatalogLeases` |
| 5. Reports | Each member enters the epoch and hands over its indices and the [tail](../docs/tail-recovery.md) of each shard, and then follows | `MemberReports`, `TailSources` |
| 6. Proof | The report of an epoch's leader, under the UUID with which it led, proves that epoch. Members exchange the epochs that they know, so one that the new leader never followed needs a proof too | `EpochProofs` |
| 7. Completion | With every report and every proof, `incomplete` clears. A copy claims freshness again once the leader has confirmed it after that | `CompletenessMonitor`, `ReadAdmission` |

Older generations change their role in the seconds after that,
unless they are [frozen](../docs/failover.md#frozen-generations), and an update or delete in one waits for it. A leader that has no seeds for a follower connects to the addresses that the follower announces.

In a switchover, the leader first merges the successor's own tail. The leader
resumes 3 s after the successor has given up or fallen silent. Without a group, a leader that has already voted resumes once the successor answers, 8 s or more after the vote; if it stays dark, promote the leader.

An unfollow during a promotion makes that promotion fail with 400. A member of a group is never refused, and elections ignore the rule. It can hold an unfollowed index only if it entered the group under an earlier release, or while it led.

`./mvnw -pl system-tests -am test -Dtest=FailoverBenchmark` times failovers and switchovers under load.
