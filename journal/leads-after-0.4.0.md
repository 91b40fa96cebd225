# Leads from testing the fixes after 0.4.0

Model testers and the models that wrote the fixes left these leads. None has a script. "Seen" means on real processes, without a control run; the others were only read.
The leads that became bugs are in [bugs](bugs).

## May lose data or answer wrongly

The earlier leads each have a file in [bugs](bugs), as fixed or as dismissed. A model tester of the operator's tools had no time for these:

| Lead | State |
|---|---|
| If a merge renames an unwritten restore from another name, complete reads of that name lack the restored documents. [rejoin-6](bugs/rejoin-6-restored-index-of-tail-splits-no-name.md) makes that exception, but catalog.md does not | Seen |
| The leader's own restored index keeps `is_unwritten_copy` after writes. If a merge gives its name to an alias, a delete through that alias may miss its documents | Read |
| `accept_loss?unindexed_values=true` also clears an entry that was added after the operator had looked | Read |
| Promoting a region of 0.4.0 clears `unindexed_values` in the upgraded regions too; see [residual-9](bugs/residual-9-fixes-wait-for-upgrade.md) | Seen |
| `collectLateObjects` counts as a success for `_erasure` when a damaged manifest lets it select nothing | Read |
| The undo of an old removal can revive a deleted event if a policy was removed after an expiry; see events-2 | Read |
| A removal deletes a snapshot's root last. If it stops before that, a rebuilt or adopted catalog may list the snapshot as `SUCCESS` without its objects | Read |

## Refusals, stalls and reports

| Lead | State |
|---|---|
| pino's bulk helper ends at a 503 of the whole request, so it stops logging at a region failover | Seen twice |
| While a former leader is dark, or a booted leader's store is down, a short checkpoint token gets 503 even for the current leader's write. The high-level Java clients get only that token | Seen |
| With all copies of one shard damaged in each of 24 indices, every fresh read of both regions got 503 until `accept_data_loss` | Seen |
| A former leader that accepted shard losses after a failover declared itself restored, and took a new UUID | Seen |
| `/_failover` names no cause while a booted leader waits for its store | Seen |
| A hung store leaves `GET /_restore` without a `reason` for 92 s; the fix of operations-7 does not cover repositories | Seen |
| If a follower dies after a leader with a hung Raft log has begun to yield, the yield may never time out; see grant-2 | Read |
| A follower whose Raft log hangs cannot renew its grant after a gap of 5 s, where 0.4.0 allowed 15. A paused or stale follower counts as an able successor | Read |
| A leader with one working write shard never yields, and a change of the Raft leader forgets the backoff of yields | Read |
| A link that is silent for 3 s again and again defers idle flushes and uploads without a bound (`PendingTakeover`) | Read |
| Under a search overload with thread priorities, one write gap of 36 s followed the takeover; see overload-3 | Seen |
| Overlapping catalog polls can fetch one change four times, and a Raft catch-up needs 12 Mbit/s | Read |
| Deferred writes retry in no order, so under an overload of one shard with large bulks the p90 was 3.4-4.6 s against 1.3-2.9 s on 0.4.0; see backlog-1 | Seen |
| `hosted_copies` assumes the default number of replicas, and so overestimates threefold without any | Read |
| A single item's 503 fails a Kafka Connect task, whatever its retry settings | Read |
| `GET /_snapshot/REPOSITORY/*` sorts by the wall clock, so its order is wrong after a clock jump | Seen |
| `q=n:*` gets 503 while any other field has unindexed values | Seen |
| A key that has an alias but not its member gets 503 instead of 403 while the leader runs 0.4.0 | Seen |
| In one of 24 [cold handovers](cold-primaries.md), the new primary's JVM stood still for 1.3 s without a collection or a safepoint | Seen |
| While a drained node was refilled, the rebalancer moved 137 of 511 shards more than once in two minutes, and one four times. Each move keeps `_erasure` pending | Seen |
| If a load balancer has only dedicated coordinators, and all restart within a minute, `StartupDiversion` fails every one's health check | Read |
| A primary that gets SIGTERM may nominate a node that has just started; see [handover-3](bugs/handover-3-drain-hands-over-to-starting-node.md) | Read |
| `PUT /_cluster/controllers/{node}` answers before the node is a member. Losing one of two controllers' disks in that second needed `_trust_local_log` | Seen |
| Two controllers cannot become one: the `DELETE` refuses a running one, and stopping it ends the majority | Seen up to the refusal |
| After three restores of a region and a corrupt list of snapshots, the cluster refused to delete a snapshot of its first restore | Seen |
| A follower that takes no records keeps its lease while its feed is open, and may block erasure beyond the lease period | Read |
| Nothing renews a lease if the upstream changes while a follower's backups download. A pin that arrives after its release stays until it expires | Read |
| If a follower is rebuilt empty and nobody sends `accept_loss`, its former retention leases block erasure until they expire, although the new cluster has caught up | Seen |
| The runbook for a rebuilt region does not mention its former key prefix, which keeps deleted documents while `_erasure` is not pending | Seen |
| A joiner's document that was updated after a put with an external version joins without that version, so a redelivery of the put may replace it | Read |
| `ForwardedWrite.measurePart` counts neither ids nor `dynamic_templates` | Read |
| A restore meets the shard limit only after all its copying. At 10,000 snapshots, a policy's retention never runs again | Read |
| The highlighter's own matching of phrases with a `slop` is outside the search's deadline | Read |
| A restore may count its generations as unfrozen, so a catalog that fitted might not restore into an equal cluster | Read |
| Adopting a joiner's restored index with a higher epoch may make the leader resign (`raiseEpochIfDue`) | Read |
| A hidden index that was an unfollowed copy erases replaced values only on a delete | Read |

## Gaps in the checks

- No record has API keys, TLS, snapshot repositories, a restore that loses a tail, or ids with both kinds of write through `accept_loss`.
- The simulator has no restricted follower, which is where core-1 to core-5 were. It runs no leases of commands, and `--names` has no group, keys or lagging nodes.
- Six fault scripts, but no random seeds, check the rules of retention.
- No second tester has run Object Lock, or the trigger of tombstone-4. The fixes of sequel-1 and tombstone-4 were only read.
- The fixes of dependency-9, import-2, admin-4, threshold-1 to -3, design-4, design-6, shipper-5, query-2, query-7, lead-15 and the heap and time limits were only read.

## What held

- **Clients.** rsyslog, Flink and winston lost no acknowledged event through 22 faults with TLS. 1,275 keys were created, and most revoked, without a wrong decision. 4,928 searches of points in time repeated exactly.
- **Core.** A record of 104,412 requests on 15 nodes kept every promise through zone faults. Counts and aggregations over 2.21 billion documents were exact.
- **Upgrades from 0.4.0** lost no acknowledged write, with rollbacks, failovers, security and about 28 power losses.
- **External versions** matched the manual's rule for 3,000 ids, with two and three leaders and with a tail that 0.4.0 held.
- **Searches.** 1,899 searches on 0.4.0, the new code and OpenSearch showed four regressions: regexp-1, fields-1, highlight-1 and terms-1. None got 429 or 5xx.
- **Write overload.** Three nodes of 4 GiB with ZGC were offered four times their capacity, for 630 s in bulks of 1,000 and for 330 s in bulks of 60,000. No node ended, every copy had the 107 million acknowledged events, and the cluster recovered in 37 and 6 s.
- **Limits.** About 75 requests at a documented size limit, and as many just past it, ended no node of 4 GiB. Nor did 27 large ones with nine clients each. Not tried: the catalog's limit, and the documents of a shard.
- **Speed changes.** Twelve nodes with heaps of 2 GiB, which enable the warm-up and the deferred work, and 1,700 shards gave no wrong answer through kills, pauses, partitions and drains.
- **Power loss.** Five controllers lost nothing in 55 power losses of a node. Five runs that began on 0.4.0 lost nothing either. A sixth, which discarded that release's unsynced Raft directories, did not start again, as in [durability-3](bugs/durability-3-directories-not-synced.md).
- **Mixed releases.** 81 snapshots, 66 restores and undeletes, and about 30 changes of controllers kept every acknowledged write through upgrades, rollbacks and kills.
  The scripts of rejoin-1 to -3, -5 and -6, archive-2 and -4, late-2 to -4, hidden-2, versions-3 and marker-1 pass with one node or region on 0.4.0.
- **The runbook for corrupt files.** 30 damaged indices, some restored or written by 0.4.0, ended whole, or as a prefix of their writes after `accept_data_loss`.
- **Recorded requests.** [Records](recorded-check.md) with joiners, restores of the leader, `accept_loss`, power losses, forced and double failovers, two regions and upgrades from 0.4.0 showed only recorded-1 and recorded-2.
