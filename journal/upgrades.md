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

A rolling upgrade to 0.4.0 starts from 0.3.0, so the manual no longer describes these mixed clusters.

[The catalog lease](../docs/controller.md#the-catalog-lease) needs no level. It holds for each upgraded node while the controllers' leader is upgraded.
Until then, an upgraded node serves for up to 3 s after that leader's last answer.

A controller of 0.2.0 ignores the new catalog fields while it leads Raft. A deletion can then, for example, also remove a former
leader's index of the same name. The rules that depend on those fields hold only once every controller of every cluster is upgraded.

An upgraded node keeps a catalog request with several targets atomic at every level. While the controllers' leader is not upgraded
yet, the node validates all targets and then deletes them in turn. If that is interrupted, it answers 503 and says that only some
targets were deleted.

While a node of 0.1.0 leads the controllers, it applies policies by its own wall clock. Until every node of the leader's cluster is upgraded from 0.1.0, a create
is checked only against the retry window. A controller of 0.1.0 refuses an upgraded directory with the message that `raft` was created with other names.
