# remainder-2: five leads on merges and Raft that show no fault of this release

Status: dismissed

Model testers left these leads after 0.4.0. A model ran the first three on two real regions, on this release and on 0.4.0.

| Lead | Finding |
|---|---|
| A switchover to a region on 0.4.0 reverted one id of a hidden index (put of version 6, noop, put of version 7) | It is [promise-6](promise-6-noop-update-voids-next-version.md) in the old release's join. 0.4.0 alone ends with version 6. This release keeps 7, also after a switchover that repeats the join. Mixed releases were not run again. The changelog's upgrade step says to promote no such region |
| A delete of an acknowledged document got 404 after the leader was cut off | The document was in the tail. The delete logs a tombstone, and the document was absent after the merge, as `tail-recovery.md` and `api.md` state |
| `_delete_by_query` misses the conflict entry of a refused put whose id has no document | The request deletes the matches of its target, and the entry is a document of `convoy-conflicts`. The same request to that stream deleted it. The manual now says so |
| [known-16](known-16-voided-put-drops-unversioned-write.md) remains for a tail that arrives after `accept_loss` and a compaction | The erased values were replaced by an acknowledged write, and erasure promises to remove them. The tail's higher version stays, which is the result of the order in which it came last. `VersionedMergeTest.tailThatArrivesAfterTheErasureOfReplacedValuesKeepsItsHigherVersion` shows that |
| A logged catalog change can commit after its 503, and so can an automatic creation, a dynamic mapping or a started promotion | A 503 leaves the outcome open. A Raft leader without a majority cannot know whether its successor will commit an entry, so the only alternative is no answer. The entry precedes every later catalog change, and `api.md` lists each case. This was only read |

If every controller's Raft files are damaged, no log is kept. That is a reported stop and no silent loss: the controllers found no new cluster, and the files stay in `raft-corrupt-*`.
