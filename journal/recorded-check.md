# The check of recorded requests

`system-tests/history/check_linearizability.py` joins two checkers: the former `checker.py`, which knew only contended ids, and a model tester's checker of all promises.
A model tester merged them, and changed the rules below. Another model [reviewed them](review-of-failover-checks.md). [Testing](../docs/testing.md#checking-a-record-of-requests) describes its use.

## Stricter than both

| Rule | Before |
|---|---|
| An answered write with an unknown outcome precedes every later write of its id, outside failovers and upgrades | It could follow them |
| Beside a tail, an event's update leaves its other fields at a value that some write sent | They matched any read |
| `index_not_found_exception` means that the document was absent | It was ignored |
| A `refresh` binds every later read in its region, also an incomplete one, unless the region's disks were replaced | One read, or only complete ones |
| A conflict entry is needed unless an external version loses to another, or to a higher delete. A refused put that is its leader's last write needs one too | Only between writes without a version. This found [recorded-1](bugs/recorded-1-equal-version-lacks-conflict-entry.md) |
| A merged version is at most the highest acknowledged one plus 1 | Each write without a version added 1 |
| After `accept_loss`, a complete read may lack the tail only if it has `excluded_members` | Not run |
| A 429 fails the later items of its id, any 500 is a violation, and ids that were absent or deleted after a merge stay so | Only 503, only contended ids, and only present documents |

## Weaker than one of them

| Rule | Reason |
|---|---|
| A join refuses an external version by acknowledged versions, and a repeated one after a change | [The manual's rule](../docs/tail-recovery.md#external-versions-in-a-join) has changed |
| Values that their own leader replaced with a refused write need no conflict entry | With three leaders, they may never return |
| `_delete_by_query` is not expected to remove the conflict entries of an id without a document | The manual says so |
| `_delete_by_query` may count a document that another request deleted, while the index is being deleted | `DeleteByQueryEndpoint` counts each match of a deleted index |
| An incomplete read with a query on a conflicting field may lack its token's document | The value is not indexed |
| A scroll may get 404 when retention deletes a generation | Its query has no time range, so the fix of [recorded-2](bugs/recorded-2-retention-ends-scroll.md) excludes no generation |
| Without a group, a successor may lack an alias change until the merge, and no client deletes a contended index during a failover | The catalog's changes are then acknowledged by the leader alone |
| A write to a missing backing index may get 400 or 404, outside the order of its bulk. An update of a missing index may get 404 during a failover | Neither creates its target. The document must have been absent |
| A 409 of an external version passes on an id with both kinds of write, if an unplanned failover has touched it | Its version is then unknown. Planned failovers leave those ids to the merge workload |
| An unplanned change of the leader counts as a failover if [a fault explains it](#changes-of-the-leader-and-idle-minutes) | It was a setup error, or counted as a stable period |
| An event may get 201 twice if either request is in a failover's window | A joiner also stores replays |
| A takeover is the successor's first write up to the end of the window, still within 60 s | It had to precede the heal |
| One process sends the load, with 12 threads on contended ids | There were 50 threads in five processes. `--threads` raises the number |
| The final reads of sets use three nodes, and `max_staleness=2s` after 4 s without a write | Two nodes and `0`, which is as strict but slower |

All 29 planted cases of the one checker and all 8 of the other remain, among 51.

## Changes of the leader and idle minutes

The review found three rules too weak. A model tester replaced them with these:

| Rule | Requirement | Planted errors |
|---|---|---|
| `leader_change` | Between two barriers, the leader changes only by a switchover, or after a fault of its region, of one of its controllers, or of both followers. A fault of one follower, a drain, or an outage of the object store explains nothing | A change without a fault, and one after a fault of a follower |
| `two_leaders` | Outside planned failovers and joins, the acknowledgements between two barriers prove no more changes of the leader than the epoch has risen | The former leader acknowledges after its successor |
| `idle` | 100 acknowledged writes in each minute. The last minute ends with the load and overlaps its predecessor. A shorter run needs 100 too | A load of 110 s whose writes end after 10 s |
| `idle_registers` | The same for the contended ids alone. The time in which the schedule holds those writes back, during `forced_promotion` and `accept_loss`, does not count | Each of their writes gets 503 |

An unplanned failover has no time of healing, and the former leader may be elected again. `two_leaders` therefore counts epochs there, and can miss an overlap if the epoch has risen by 3 or more.
`takeover` is checked only in planned failovers. No fault of the schedule stops all data nodes or hangs a disk, so a leader that [gives way](../docs/failover.md#a-leader-that-cannot-write) needs no exception.

| Run, on a loaded machine | Violations | Fewest writes of contended ids in a minute |
|---|---|---|
| `bin/test history.check_linearizability`, three times. Each found all 51 planted errors | 0 | 873 |
| `--regions 3 --nodes 1 --threads 6 --seconds 270 --seed 2 --faults forced_promotion accept_loss switchover restart_region restore_region rebuild_region` | 0 | 736 |
| `--regions 3 --nodes 3 --threads 6 --seconds 100 --seed 2 --faults pause_majority kill_node isolate_controller partition_nodes restart_region drain_node` | 0 | 1,056 |

## A repeated run with undeletes

An earlier run with undeletes had 60 reports, which a model tester attributed to the harness. The harness was corrected, but the run was not repeated. This one had no violation in 1,651 writes and 1,478 checked reads:
`check_answers.py DIRECTORY --regions 3 --nodes 1 --seconds 150 --seed 3 --faults failover undelete restore_snapshot restore_region undelete restore_region`.
It had two failovers, a restored leader, a restored snapshot, and three undeletes, one of them on a leader that was cut off. The earlier record was not examined.
