# probe-1: after a controller was moved by file copy, a data node's file copy passes for a restart

Status: fixed

- **Found by** a model tester of the fix of [disks-3](disks-3-file-copy-passes-for-restart.md). Kind: lost data and wrong answer.
- **Trigger.** The controllers boot from file copies while a data node keeps running, and the loss is accepted. Later that data node, still in the same session, is copied while it runs, and returns from the copy.
- **Promise.** A node that was copied while it ran counts as an old disk, and a shard with a majority of such voters is quarantined (failover.md).
- **How it shows.** A read with `max_staleness` gets 200 with 10 of 20 acknowledged events, and health is green. Without the earlier move it gets 503.
- **Cause.** `BootValidator.mayBeCopyOfRunningNode` exempts every session up to `last_copied_session_id`. That includes the sessions of the nodes that were not copied and ran on.
  The restore accounts only for their writes before it, but the exemption lasts until their next start.
- **Fix.** The controller records each exempt session that sends a heartbeat after the boot, in `surviving_session_ids`. A file copy of such a session counts as an old disk.
- **Cost.** One metadata change for each such node. If the controllers are restored while the data nodes still run, and those are restored later, their shards are quarantined.
- **A session that never reaches a controller after that boot** stays exempt, but has stored no later write. A backup takes records only in the term of its own state, and the restore ends every term:
  on a leader by its promotion, and on a follower's local indices by a second fix (`RestoreEvidenceTest.bootFromFileCopies*`). Only the Raft leader serves the new state.
- **Limit.** A node that fetches that state and fails before its next heartbeat is recorded stays exempt. Its file copy then counts like a volume snapshot ([repair-1](repair-1-majority-of-snapshots.md)).
- **Rejected.** Ending the exemption at `accept_loss`: a node of the same backup that starts later would be quarantined. The position on the disk: a copy from before the boot does not show that the original ran on.
- **Test.** `BootValidatorTest`, `FailureDetectorTest`
- **Script.** `system-tests/cases/operator/probe_1_file_copy_after_moved_controller.py`
