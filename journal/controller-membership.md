# Controllers that move, grow and restart

## The problems

Each was reproduced by a model's review of the first release.

| Action | Result |
|---|---|
| Replace a controller at a new address | Its Raft directory stayed at 28 kB against 4.2 MB, and health was green. The next failure took the majority |
| Remove a dead controller's node | Health turned green. The next routine restart left no Raft leader, and the region failed over |
| Grow from one controller to three | Impossible, because the Raft group's UUID was a hash of the controllers' names |
| Restart one controller cleanly while another is down | No writes for the 90 s observed, until an operator created a file |
| Start three controllers on full disks | All three moved their Raft files aside, and stayed down after space was freed |

## Addresses and members

A controller learns a peer's address from that peer's own messages. The replicated state would not be enough, since a moved
controller may be needed for the majority that commits its new address. An address changes only after the old one has been
silent for 2 s. Otherwise two processes of one name would each acknowledge a part of the log.

The desired members are in the cluster state, and the Raft leader moves Ratis towards them one member at a time. We chose single
steps although Ratis has joint consensus. Leadership confirmation and the vote guard need a quorum too, and with single steps a
majority of the union of both sets is one.

A controller without files asks the others for the group's UUID before it starts Ratis. We considered rewriting the UUID in
each message instead. That is less code, but it would let the logs of two unrelated clusters of one name mix.

## A clean stop

A marker on the disk proves nothing, because a backup of a stopped node has it too. The evidence has to be elsewhere.

| Evidence | Judgement |
|---|---|
| A boot record in the object store | Dedicated controllers have no store client, and a store is optional. A boot during a store outage could not invalidate the record, so every boot would depend on the store |
| Any running peer remembers the stop | Unsafe with five controllers: a boot in between can complete its poll without that peer |
| Named witnesses, so many that every complete poll includes one (chosen) | One witness of two peers, or two of four. They keep the stop in memory, so a restored witness confirms nothing |

`VoteGuardTest` runs the guard in 1,000 seeded election histories for each size from two to five, with any earlier disk
restored at a start. It loses a committed entry if every disk is trusted, and also if witnesses confirm every stop.

If a controller and its witness are both down at once, the evidence is gone and the poll applies as before.

## In the simulator

The simulator used to decide by itself whether a new controller followed a boot, and its metadata log could not forget. It now has three
controllers per region, each with the real `VoteGuard`, `StopWitness` and `BootDetector`. Ratis has threads and clocks and cannot
run there. A Raft of real messages would mostly test itself, so elections and appends take no time, and a log is its last entry.
`VoteGuardTest` still covers the other group sizes.

## A full disk

Ratis reports corruption through many exception types, so a list of them would be incomplete. The controller tests the disk
instead: files are moved aside only if a start fails twice, a 5 MB write succeeds around both attempts, and no cause is an unknown
version. Any other failure restarts the Raft member inside the process every second, as a new boot with a new vote guard.
Halting the node, as before, also took its intact shards away and kept it from learning of the deletion that would free space.

## Who answers a booting controller

The only
member of a group waits likewise for the other controllers in its file, or else those that the object store lists, because its disk may predate them. The answer of a controller whose data directory was emptied
does not count until it has copied the log, because it may have been the only other holder of a change.
