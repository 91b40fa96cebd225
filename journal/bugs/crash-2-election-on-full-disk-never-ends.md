# crash-2: a controller that cannot store its vote stays a candidate for good

Status: fixed

- **Found by** a model tester of crashes, on full XFS and ext4 disks. Kind: hang. Trigger: an election while the disks are full.
- **How it showed.** 90 s after the space was freed there was no leader, and every `problem` was null.
- **Cause.** After a failed write of `raft-meta`, Ratis ends the election's thread but keeps the role, which has no timer. A follower likewise continues in a term that it has not stored.
- **Fix.** `RaftElections` fails the member in both cases, and the supervisor restarts it. The restarted member keeps its completed poll if its files still hold all that it had stored, so two survivors need no third controller.
  A controller that has known no leader for 15 s reports that as its `problem`.
- **Rejected.** *Restarting a candidate that has sent no request for some seconds.* A hung disk looks the same, and closing Ratis on it ends the node.
- **Test.** `ControllerRepairTest.survivorsElectALeaderAfterTheyCouldNotStoreTheirVotes`, and `system-tests/cases/controllers/crash_2_election_on_full_disk_never_ends.py`.
