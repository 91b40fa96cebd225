# history-1: on a follower, `refresh=true` does not wait for the copy of a new index

Status: open

- **Found by** a model tester of replication and failover.
- **Kind.** Wrong answer. Trigger: a slow link to one node.
- **Promise.** A write with `refresh` is answered once every serving copy in the cluster shows it.
- **How it shows.** Home rolls a stream over, and an event is sent with `refresh=true` through east. One node of east has an 800 ms
  round trip to east's Raft leader. The write got 201 within 0.2 s, and 5 of 8 counts on that node, which is a voter of the new shard,
  then answered 0.
- **Cause.** `CopyService.waitForNewCopies` waits for a missing copy with `CatalogBarrier.waitUntilCurrent`, which returns at once on a
  follower. `runOnCopy` then reports the absent copy without an error, so nothing asks again. The node answers from its older catalog,
  and then from the new copy, which starts empty and readable.
- **Suggested fix, untested.** Send the coordinator's state version with `WAIT_UNTIL_APPLIED`, and let the node wait until it has
  processed that version.
- **Same mistake.** By reading: a node that holds no copy of the new generation is never asked, on the leader too, and searches the
  stream without that generation after the write has returned. Lifecycle rollovers and mirrored changes wait for no node.
  `LeaderForwarder.refreshCopies` gives up after 10 s if its own node lacks the index.
- **Script.** `system-tests/cases/replication/history_1_follower_refresh_skips_new_copy.py`
