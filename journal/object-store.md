# Commits in the object store

## Deleting safely

Two failures reported against OpenSearch define the problem: cleanup by a deposed primary removed live files, and cleanup
outran a slow download. A deletion request can also be delayed for any time after the decision to send it.

| Option | Result |
|---|---|
| A mutable pointer object with `If-Match` | S3Proxy let up to 4 of 16 concurrent writers win; only 63 of 200 rounds had one winner |
| Keep the last N manifests, or wait a grace period | Fails for a slow enough reader or a long enough pause |
| Keys that are only content hashes, deleted on the controller's permission | A later commit can upload the same content under the same key, and the delayed deletion then removes it |
| Reference counts in the controller | Puts every file of 25,000 shards into the Raft state |
| Keys with the term and a counter | A shard that is deleted and followed again restarts at term 1 and reuses keys |
| **Keys with the cluster state version and the content hash** | Chosen |

An upload reads the placement at some version, its generation. It may refer to the current commit's objects and to
objects of a higher generation than that commit. The controller records it only if the term and the current commit are
unchanged, and lets readers pin only the current commit. It follows that an object stays garbage forever once its
generation is not above the current commit's and no current or pinned commit refers to it. Any node may delete on the
basis of any committed state, however old, and the Raft state holds one key per shard and one per pin.

Checking the term alone was the first plan and is not enough. If the outcome of recording commit B is unknown, the same
primary may build C on A while B's arrival makes A's files garbage. Hence the compare-and-set.

For a deleted index the danger is the reverse: a directory may belong to a shard that the sweeping node has not heard of
yet. The node lists first, then commits an empty command to bring its state up to date, and deletes only what it listed.

## Chunks instead of multipart uploads

Files are split into 8 MiB objects. Compared with multipart uploads and ranged reads of whole files:

- A chunk has its own hash, so a download verifies and resumes per chunk, and a repair uploads 8 MiB, not a segment.
- A follower copies a commit between stores through memory, without temporary files.
- An interrupted upload leaves ordinary objects, which the next one reuses. No bucket lifecycle rule is needed.
- Only put, get, list and delete are used.

The cost is 6,400 keys, seven list pages and a 470 KB manifest for a 50 GiB shard (calculated).

Each upload lists the shard's directory once. That one request finds the chunks of an interrupted attempt, notices
missing or truncated objects, and supplies the candidates for garbage collection. The manifest records each file's node,
inode and modification time, so that an unchanged file is not hashed again, even after a restart. File names cannot serve
for this, because the store does not assume that two copies use a name for the same content.

Copies flush and merge independently. After a change of primary, the new one therefore uploads every segment that it
did not itself download. That is the price of indexing on every copy; it is paid in store requests, not cross-zone bytes.

## Retrying forever was wrong

Downloads first retried until they were cancelled. The simulator found the resulting deadlock: a rebuilding copy does
not vote, an election needs its vote, and only an elected primary can upload the lost commit again. A download or import
now fails after six attempts, about three seconds, and the protocol decides again. The chunks already copied are kept.

## Measuring twenty joining replicas on a shared machine

The first three runs, on a 1.7 GiB shard, compared p99 acknowledgement before and during the join: 26 to 97 ms, 39 to
146 ms and 20 to 44 ms. The load average moved between 56 and 166 meanwhile, so these could not be attributed. The runs
in `docs/object-store.md` add an unrelated cluster under the same writes. Its p99 rose 1.2 to 1.8 times too, with peaks
in the same five-second intervals, so much of the increase is contention for the machine. The remaining factor of 1.1 to
1.5 was not isolated. The candidates are the link emulator, which carries the 2 Gbit/s of downloads on the same threads
as replication, and the voters feeding twenty more subscribers.

In these runs the nodes' own byte counts were within 0.05% of the emulator's, for the store and within and between zones.

## A hash does not prove a file

A chunk's hash is computed from the bytes that were read, so a segment with one inverted byte was uploaded as valid. A
new backup then downloaded and discarded it 449 times in 21 s, and a damaged trailer halted two of three nodes. Files are
now checked against their page checksums on both sides, at the cost of one more read of each new file. Checking only
before the upload would leave the commits of the first release unverified.

A reader cannot tell which chunk is wrong, so it reports the first, and the primary reads that whole file again. A
follower's repair imports the commit again, which would fetch the same bytes for ever. An import therefore passes a report
on to the store that it reads. A reported manifest is read again before anything is uploaded: a partner with a wrong
bucket policy reports every manifest, and must not cause uploads of whole shards.

## Rules in the simulator

The rules for reuse, pins and garbage were tested only with hand-picked interleavings. They are now I/O-free, and the
simulator runs them with delayed deletions and corrupt objects. The existing rules held. Each of five mutants is caught
within 750 seeds: ignoring pins, deleting newer generations, reusing unreferenced old objects, keys without a generation,
and recording a commit whose base was replaced. The last one took the most seeds, so a direct test replaces it in the build.
The simulator does not run the repair by import.

## Slow responses

A minimum transfer rate did not end slow responses at first. The traffic counter wrapped the body in a stream that could
not be aborted, so the SDK's `abort` closed it, and closing reads the rest of the body.

## Shards with few writes

An idle shard uploaded after every event, with one listing, two puts and one deletion. For 400 streams with one event a
minute that is up to 72,000 billed requests an hour (computed), ten times as many as for busy streams. Such uploads are
now 15 minutes apart. Skipping small uploads altogether was rejected, because the last events of a generation would never
reach the store. The price is that a primary with a postponed upload stays active until it is due.

## Retries that cannot succeed

A review ran three faults against a mock store. All figures are from its one-node runs.

| Fault | Before | Decision | Rejected |
|---|---|---|---|
| 503 `SlowDown` after three chunks of a first upload | Six copies of those chunks in 60 s, and no commit. Each attempt advanced the state version, below which an upload without a base reuses nothing | Uploads and imports share one record of the term's first attempt. It is dropped with the shard, because the sweeper then deletes those chunks | Reusing every listed chunk: a delayed sweep of a deleted shard of the same id could delete it. So a restart or a new primary still stores a first upload again, once |
| 403 `InvalidObjectState` for archived objects | A follower had 0 of 2,000 documents after 60 s | The object counts as missing. A listing marks the archive classes, so that one repair replaces all such chunks | The error code alone: a repair would replace one chunk per report, 6,000 times for 50 GB. That remains for the archive tiers of Intelligent-Tiering, which a listing does not show. `RestoreObject` takes hours, and the primary has the files |
| 403 `AccessDenied` for every read of a follower | 26 uploads of one idle shard in 45 s | `DenialBackoff` spaces the reports of objects that a repair has already replaced | Never reporting a denial: without `ListBucket`, a missing object is denied too. A check by the primary: it can read an object that only the follower cannot |

The errors of a disabled or deleted KMS key count as denials, because another upload can use another key. No error code was tested against Amazon S3.

## Operations and their limits

Every object of a shard has the key `CLUSTER_UUID/INDEX_UUID-SHARD/GENERATION-SHA256`. It is either a chunk of a file, at most
8 MiB, or a manifest (`CommitManifest` in `store.proto`, format version 1). The generation is the cluster state version at
the start of the upload, or the highest one in the shard's directory if that is higher. The shard's placement names the current manifest.

| Operation | Behavior | Limit per node |
|---|---|---|
| Upload | The primary verifies the files that are new and stores their chunks. A retry in the same term reuses the stored ones. The controller records the commit if the term and the previous commit are unchanged | 4 shards, 4 chunks |
| Position | Before an upload of new operations, and on one node each minute, the cluster state version is stored. Queued uploads share one. After a boot, one node reads the versions to [detect a restore](../docs/failover.md#boots-and-restores) | |
| Download | Pins the current commit, fetches the chunks that differ on disk, syncs and verifies them. Sealed files alone are first read without a pin. After six failures the copy requests a new bootstrap, which resumes | 8 shards, 8 chunks |
| Import | A follower's primary pins the leader's commit and copies the chunks that its own store lacks, each in parallel parts of 1 MiB. The region's other copies read their own store | 2 to 32 shards, depending on their size; 32 chunks |
| Repair | A reader reports a missing, archived or corrupt object to the controller, and the primary uploads it again | |
| Verification | After a boot or a change of primary, the primary lists the shard's objects and reports a missing one. Objects from after a restored backup outlast that repair, until the shard uploads further operations or a compaction | 10 shards per second |
| Restore | Each new primary of a cluster that was ever restored lists its shard and collects its garbage. Objects above the commit's generation are deleted by the next upload of new operations, or after the [erasure delay](../docs/compaction.md#erasure). Later uploads use a higher generation | 50 shards per second |
| Garbage collection | The primary deletes what no current or pinned commit uses, after each upload and when it takes over. A node whose upload failed does so too. A compacted or following shard is listed again after 5 to 10 minutes, and then every 6 hours. One node deletes the objects of deleted indices, after their undelete period, and of failed restores | |

A downloaded file that is corrupt is reported for repair, in the
leader's store too if it was imported, and is never opened. An `AccessDenied` on a read is also reported, because S3
gives that answer for a missing object to a reader without `ListBucket`. If the repaired object is denied too, the reader waits 10 s before its next report,
and four times as long each time, up to an hour.

A reader renews its pin every 2 minutes. The pin of a reader that died expires after 10 minutes of [running time](../docs/lifecycle.md#time). Waiting imports and downloads start with the newest index. Imports hold up to 64 MiB of chunks in memory, or a sixteenth of a heap under 1 GiB, and so do downloads.
A new copy serves reads once it has opened its files and
is within 20,000 operations of its source.

After eight failures in a row, a node spaces its uploads up to 5 s apart. Garbage collection backs off to 10 minutes. A
response that delivers less than 8 KiB in 15 s is aborted and requested again.
