# Rolling upgrades

## The problem

The first release had 13 separately versioned formats, and each reader accepted exactly one version. Its manual
nevertheless recommended a rolling restart for a new archive. A model's review changed one constant at a time and found:

| Change | Result |
|---|---|
| One of three nodes with a new replication frame version | It joined, became primary of two of six shards and dropped every frame. 21 of 60 items failed |
| A follower downloads a segment of a newer version | The node halted and could not start again |
| Three nodes find a newer write-ahead log header | All three treated it as corruption and deleted the log. 500 of 1,500 acknowledged documents were gone, and health was green |
| Three controllers find a newer Raft snapshot | All three moved their files aside |

Two rules follow. An unknown version under a valid checksum is its own exception type, which no damage handler catches. And
writers need to know what every reader understands.

## Options

| Option | For | Against |
|---|---|---|
| Negotiate per connection | No shared state | A record is encoded once and then stored and passed on by nine copies in three regions. The writer's peers are not its only readers |
| An operator raises a level | A downgrade stays possible for as long as the operator likes | A forgotten call leaves the failover fixes off, which is a lost write under default settings |
| The leader raises one level by itself (chosen) | One rule for disk and wire formats, and no manual step | The upgrade of the last node is the point of no return |

Only the chosen option was built.

## Who counts as a reader

The leader cannot ask its followers: a partner with a limited certificate is not among its remotes. Followers therefore
announce their level in the catalog requests that they send anyway. That alone would miss a follower that is down, so the
group's members and the holders of retention leases must each have announced the level within the last 10 s. A new Raft
leader listens for the same 10 s before it decides, because announcements are kept only in memory.

Two properties of the first release made a negotiation unnecessary. Its handshake decoder ignores trailing bytes, so the
level could be appended. Protobuf keeps unknown fields, so a controller of the first release stores a new node's level
without knowing the field.

## The test

`RollingUpgradeTest` builds the last release from the Git history, and does not imitate it with a switch in the current code.
A switch would test only our belief about what the old code accepts.

## Releases

The versions were assigned afterwards, so all three builds call themselves 0.1.0-SNAPSHOT.

| Version | Commit | Feature level |
|---|---|---|
| 0.1.0 | e5a97df | 1 |
| 0.2.0 | 034bf420 | 2 |
| 0.3.0 | 43a9ebe2 | 3 |

## Beside nodes older than 0.3.0

These notes apply to an upgrade to 0.3.0. A node of 0.4.0 refuses such peers.

[The catalog lease](../docs/controller.md#the-catalog-lease) needs no level. It holds for each upgraded node while the controllers' leader is upgraded.
Until then, an upgraded node serves for up to 3 s after that leader's last answer.

A controller of 0.2.0 ignores the new catalog fields while it leads Raft. A deletion can then, for example, also remove a former
leader's index of the same name. The rules that depend on those fields hold only once every controller of every cluster is upgraded.

An upgraded node keeps a catalog request with several targets atomic at every level. While the controllers' leader is not upgraded
yet, the node validates all targets and then deletes them in turn. If that is interrupted, it answers 503 and says that only some
targets were deleted.

While a node of 0.1.0 leads the controllers, it applies policies by its own wall clock. Until every node of the leader's cluster is upgraded from 0.1.0, a create
is checked only against the retry window. A controller of 0.1.0 refuses an upgraded directory with the message that `raft` was created with other names.

| Level | Added |
|---|---|
| 2 | The rules for restored clusters, merges by origin, catalog changes that survive a failover, forwarded writes, and changes of the controller set |
| 3 | Handovers by impaired nodes, branches of their own for the local writes of followers, writes that wait for a tail, the records that merge events, pinned mappings and page numbers for scrolls, and aliases in queries on `_index` |

## Deleting the levels below 3

About 130 conditions in 90 files asked whether level 2 or 3 was active. They served mixed clusters, and also the time after an upgrade with a stop, in which
the new code ran at the stored level until the leader had heard from every member. With one member down, that time has no limit.

| Option | For | Against |
|---|---|---|
| Keep the stored level, and make the rules unconditional | No migration | A cluster could run the rules of level 3 for ever on a state without incarnations or epoch records. No release has tested that combination |
| Wait at the start until every member has announced its level | The level rises as before | A follower could not start while its leader is dark |
| Each cluster migrates its own state in its controller's first transaction, and refuses older peers (chosen) | No code ever sees a level below 3 | Clusters now reach the level in any order, a deposed leader and a follower without its leader among them |

Raft runs over the same transport, so the refusal covers it: a node that is upgraded alone joins nothing and changes no shard.

`CatalogMigration` does what used to happen as the level rose: the repair of local policies, a fresh snapshot for a partial catalog, and the first incarnation and epoch record.
One step is new. A follower of 0.1.0 lists no members, and would have forgotten its former leader if it was promoted before its first poll. It now lists all remote clusters.

The new order needed a test, but the simulator can produce a state of level 1 only while the old conditions exist. The commit "Migrate a state below level 3 at the controller's start" therefore has both.
In it, three regions run at level 1 through failovers, all stop in whatever state they are, and each starts with the migration up to 60 s later. Of 1,216 such runs, 13 failed, all alike:
a migrated follower that did not know its leader's UUID yet forwarded a write with an empty one, and a node without a state accepted it as its own. An empty UUID is now refused, and all 13 pass with that.
No run lost a write. These runs had a failover group and no restore, since level 1 promised nothing otherwise.

**The cost.** The simulator's upgrade now goes from level 3 to 4, so it no longer produces the data of levels 1 and 2 that merges must still understand. Unit tests, `ReleasedDataTest` and `UpgradeWithStop` cover that data.
Six scripts and one system test of mixed clusters were deleted with the code that they tested.

## Suffixes in the first epoch

After the deletion of the levels below 3, five tests found names such as `.ds-events-000001-e1-6tqwha15` on a fresh leader with followers: 1 of 3 local clusters, against 0 of 3 on 0.3.0.
The first guess blamed that deletion, and the second the order of forming the group. Waiting for the followers' grants did not help, and the five tests were changed to accept such names, which hid a regression.

The cause was the rule that makes deletions final. It began a branch's first change as soon as the leader had a possible successor. A joiner's higher incarnation then began a second branch, and a catalog with marks of two branches names with a suffix.
A catalog without marks has no deletions, so the rule now waits for the first change. 12 of 12 local clusters had plain names, the five tests are strict again, and `FirstBranchNamesTest` fails without the fix.

## What level 4 switches on

The enum `Capability` has the whole list.

| Capability | From level 4 | Before |
|---|---|---|
| `RESTORES` | [Undelete](../docs/undelete.md) and [snapshots](../docs/snapshots.md) | A deletion is final, and registering a repository gets 400 |
| `PACKED_FRAMES` | Records reach followers [packed](../docs/formats-packing.md) | An event takes about 80 B more traffic |
| `DORMANT_SESSIONS` | Frozen copies are probed every 45 s | Every 100 ms |
| `SEARCH_INDEXES` | Segments have [value orders and impacts](../docs/formats-index.md#column), and [sealed ones](../docs/formats-sealed.md) more columns | Ranges and ranking scan. Files of that time stay so until they are rewritten |
| `OMITTED_COLUMNS` | A backup that nobody searches [writes only the history](../docs/storage-engine.md#copies-that-nobody-searches) | It writes all columns |
| `SLOW_NODES` | [Slow nodes](../docs/placement.md#impaired-nodes) hand over their primaries | They keep them |
| `AUTOMATIC_REPLICAS` | Busy nodes get [automatic search replicas](../docs/placement.md#automatic-search-replicas) | Only the setting adds replicas |
| `WRITE_RELAYS` | Writes go around a failed link through a third node | They wait about 15 s for a handover |
| `WRITE_ALIASES` | Aliases take [`is_write_index`](../docs/api.md#aliases) | It gets 400 |
| `EXPORTED_TEMPLATES` | The further [field types](../docs/mappings.md#field-types), settings and keys of Elasticsearch's templates and policies | They get 400 |
| `RETAINED_TAILS` | A leader [keeps the copies](../docs/catalog.md#when-a-change-is-acknowledged) of any deleted index for a successor | Those of backing, merged and formerly local indices are removed at once |
| `LONG_READ_LEASES` | Without a group, a [read lease](../docs/failover.md#setup) lasts 8 s | 5 s |
| `PLACEMENT_VERSIONS` | A new shard's copies [record](../docs/formats-node.md) the version of their placement | A node cannot tell them from the copies of a deleted index with the same UUID |
