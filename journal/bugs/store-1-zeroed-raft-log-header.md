# store-1: a zeroed sector in the only controller's Raft log deletes indices

Status: open

Found by a model tester of the controllers, who read the code against the sources of Apache Ratis 3.3.1.

- Kind: lost data. Trigger: one damaged sector and a restart, in a cluster with one controller (the default).
- Promise: no unreadable file or log is deleted until another copy holds its operations or the loss is accepted.
- Shows: after a kill, the first 512 bytes of `log_inprogress_*` are zero. The first start exits at the boot check. The second,
  which a supervisor makes by itself, is green. The index that was created in that Raft term gets 404, and its intact shard files and
  both of its stored objects are deleted: 500 of 500 events are lost. Reads of older indices report `incomplete`.
- Cause, in two parts:
  1. Ratis (`SegmentedRaftLogReader.verifyHeader`) takes a zero header for a partly written one, and deletes the segment. `RaftMember` gets no error.
  2. `BootRecord.checkSuccessor` detects metadata that is older than the disk only by `sessionId < next.sessionId`. Each refused start has
     already registered and raised `last_session_id`, so a restart loop always passes the check in the end. The node then deletes its copies as unknown.
- Suggested fix: before Ratis starts, treat an open segment with a zero header and later nonzero bytes as corrupt. Make the boot check
  independent of attempts: `Nodes.register` can refuse, without any change, a `previous_session_id` that the controllers never issued to that node, until an
  operator accepts the loss. Set unknown copies aside in that case, and collect none of their objects.
- Same mistake: part 2 applies to every rollback of the metadata under current data disks, such as store-2 or restored dedicated
  controllers. Session ids are cluster-wide, so a node with a low one passes at once. A log that is truncated or zeroed from an entry boundary also opens without
  an error (read, not run). With three controllers the zero header was repaired from the leader.
- Script: system-tests/cases/controllers/store_1_zeroed_raft_log_header.py
