# store-6: a Raft leader's corrupt snapshot blocks a new controller and fills its disk

Status: fixed

Found by a model tester of the controllers, who read the code against the sources of Apache Ratis 3.3.1.

- Kind: broken promise. Trigger: one damaged byte on the running Raft leader, and a controller that needs a snapshot.
- Promise: a controller recovers from corrupt Raft files by itself, and one that has lost its disk can be started empty.
- Shows: the empty controller never gets the metadata, and health stays yellow. In about 20 s it stored 3,203 rejected snapshots of 86 MB under
  `raft/GROUP/tmp/`, on the disk of its shards. The snapshot had 27 kB; that of a large cluster has megabytes.
- Cause: the leader reads its snapshot only at a start. The receiver finds the MD5 mismatch, renames the file to `*.corrupt*` in a new temporary
  directory, and keeps it. `LogAppenderDefault.run` repeats the installation without a delay. Nothing tells `RaftSupervisor` on the leader, and the next snapshot is
  up to 4,096 entries away.

## Fix

After a failed installation the leader checks its snapshot, at most every 5 s, and writes a new one from memory if it is damaged. It retries after 200 ms. The
receiver deletes `tmp/` at a start and before each installation.

## Same mistake

A wrong digest is found by the same check, and the delay applies to every failed installation.

## Rejected

Restarting the leader's member, so that its files are moved aside: together with the empty controller, a majority would have no log.

## Cost

The leader reads its snapshot every 5 s while a controller that needs it is down.

## Test

`ControllerRepairTest.leaderReplacesADamagedSnapshotThatAnEmptyControllerNeeds`, and `system-tests/cases/controllers/store_6_corrupt_leader_snapshot.py`.
