# probe-1: after a controller was moved by file copy, a data node's file copy passes for a restart

Status: open

- **Found by** a model tester of the fix of [disks-3](disks-3-file-copy-passes-for-restart.md). Kind: lost data and wrong answer.
- **Trigger.** The controllers boot from file copies while a data node keeps running, and the loss is accepted. Later that data node, still in the same session, is copied while it runs, and returns from the copy.
- **Promise.** A node that was copied while it ran counts as an old disk, and a shard with a majority of such voters is quarantined (failover.md).
- **How it shows.** A read with `max_staleness` gets 200 with 10 of 20 acknowledged events, and health is green. Without the earlier move it gets 503.
- **Cause.** `BootValidator.mayBeCopyOfRunningNode` exempts every session up to `last_copied_session_id`. That includes the sessions of the nodes that were not copied and ran on.
  The restore accounts only for their writes before it, but the exemption lasts until their next start.
- **Possible fix.** Exempt no session that has sent a heartbeat since the boot from copies.
- **Script.** `system-tests/cases/operator/probe_1_file_copy_after_moved_controller.py`
