# store-6: a Raft leader's corrupt snapshot blocks a new controller and fills its disk

Status: open

Found by a model tester of the controllers, who read the code against the sources of Apache Ratis 3.3.1.

- Kind: broken promise. Trigger: one damaged byte on the running Raft leader, and a controller that needs a snapshot.
- Promise: a controller recovers from corrupt Raft files by itself, and one that has lost its disk can be started empty.
- Shows: the empty controller never gets the metadata, and health stays yellow. In about 20 s it stored 3,203 rejected snapshots of 86 MB under
  `raft/GROUP/tmp/`, on the disk of its shards. The snapshot had 27 kB; that of a large cluster has megabytes.
- Cause: the leader reads its snapshot only at a start. The receiver finds the MD5 mismatch, renames the file to `*.corrupt*` in a new temporary
  directory, and keeps it. `LogAppenderDefault.run` repeats the installation without a delay. Nothing tells `RaftSupervisor` on the leader, and the next snapshot is
  up to 4,096 entries away.
- Suggested fix: when `RaftRpc.installSnapshot` fails, verify the local snapshot. If it is corrupt, write it again from the state in memory, or restart the member so that its
  files are moved aside. Delay the retry, and delete `tmp/` on the receiver after a failed installation and at a start.
- Same mistake: a digest file with another valid hexadecimal digit is never compared at a start, and has the same effect. Every other failed installation, such as on a
  full disk, also repeats without a delay (both read, not run).
- Script: system-tests/cases/controllers/store_6_corrupt_leader_snapshot.py
