# store-1: a zeroed sector in the only controller's Raft log deletes indices

Status: fixed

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

## Fix

`RaftFileCheck` runs before Ratis and only reads. A segment with data after a zero header is corrupt, so the only controller refuses
to start, and one of several moves its files aside. `Nodes.register` refuses, without a change, a disk whose session the controllers never
issued to that node, or whose recorded state they do not follow (journal-9). The node waits until an operator sends `_trust_local_log`.

## Same mistake

A truncated log and restored controllers pass the file check, and meet the refusal. The only controller no longer founds a new cluster on a disk
that has a boot record and no Raft files, and several such controllers wait for one with a log.

## Cost

A power loss that persists a later sector of a new segment's first write, but not its header, now stops the only controller.
A restore from disk snapshots of different moments can need `_trust_local_log`.

## Test

`ControllerRepairTest.onlyControllerKeepsALogSegmentWithAZeroedHeader`, `MetadataRollbacksTest`, and
`system-tests/cases/controllers/store_1_zeroed_raft_log_header.py`.
