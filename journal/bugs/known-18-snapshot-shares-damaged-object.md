# known-18: after one lost object, every later snapshot is `SUCCESS` and cannot be restored

Status: fixed

- **Found by** the author of snapshots as a known gap, and shown by a model tester. Kind: lost backup. It takes one lost or corrupt object in a repository.
- **Cause.** An unchanged shard took over the previous snapshot's commit without a request, and a changed one trusted the sizes of its chunks.
- **Fix.** `CommitCheck` reads the manifest of every shared commit and lists its chunks. It also reads the chunks: all of them up to 1 GiB, and above that a random sample of that size. What fails is copied again.
- **The catalog.** A corrupt one blocked the repository. Without any, the advised new registration began an empty catalog, whose next scan would have deleted every snapshot (read, not run).
  Both are now rebuilt from the roots, which also store their operation. A root of 0.4.0 lacks that, and is listed as `PARTIAL`. A deleted snapshot whose root has stayed is listed again.
- **Above 1 GiB.** The sample found an overwritten object of the right size only by chance. A manifest is written after its chunks, so the check now also reads every chunk that the listing shows as modified later.
  If those are intact, as after a copy of the bucket, it writes the manifest again, and the next check skips them. The listing already had these times, so no request is added. Only `CommitCheckTest` covers this.
- **What remains, and why.** A store may change a byte without changing the object's size or time, or within the second of its manifest, or while the next manifest is being uploaded. Its listing is then that of an intact object, so only a read can tell.
  Reading everything would transfer the whole repository in every snapshot. The sample finds such an object with the probability 1 GiB / size per snapshot, and a restore that needs it fails and names it.
  An ETag is no help: the store computes it at the upload, and it would have to be stored for every chunk.
- **Cost.** Two requests per unchanged shard that has data, and up to 1 GiB of reads per snapshot. See the [measurement](../snapshot-repositories.md#measurements).
- **Tests.** `CommitCheckTest`, `RepositoryAttemptTest.damagedCatalogIsRebuiltFromTheRoots`
- **Script.** `system-tests/cases/snapshots/known_18_new_snapshot_shares_missing_object.py`
