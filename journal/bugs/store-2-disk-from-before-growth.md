# store-2: a controller on a disk from before the growth to three replaces the catalog

Status: open

Found by a model tester of the controllers, who read the code against the sources of Apache Ratis 3.3.1.

- Kind: lost data. Trigger: one disk of three is restored from a backup.
- Promise: a controller cannot tell whether its disk is current, so it takes no part in Raft until the others have answered. An acknowledged write survives.
- Shows: a cluster grows from one controller to three and takes 500 events in a new index. The first node starts on its disk from before the growth
  while the others are down. Although its file lists all three, it elects itself and acknowledges catalog changes and writes. When the intact
  controllers start, they register with it, and the index gets 404 on every node. In one run an intact controller's Raft members became the old single one.
  If the others are running and reach it before its first election, or elect a higher term first, the index stays readable.
- Cause: `VoteGuard.recordLocalLog` takes the members from the old disk. With one member `getRequiredPeerCount` is 0, so the poll is complete before it is sent.
  Ratis also sends no vote request in a group of one, so `RaftRpc.checkCandidate` never runs. Both histories have the same group UUID and reuse terms and indices.
  The boot check of the intact nodes passes after a restart (store-1).
- Suggested fix: if the configuration names controllers that the stored members lack, poll them before Ratis starts, and adopt the members of the best log. A node that
  answers that it is no controller counts as an answer. Let a controller refuse a leader that is outside its members' history.
- Same mistake: the first node, started empty with a file that lists only itself, founds a group with the same UUID in `RaftSupervisor.discoverGroup` (read, not run).
  Ratis's single mode also elects the old member alone during the change from one member to two (`LeaderElection.waitForResults`; read, not run).
- Script: system-tests/cases/controllers/store_2_disk_from_before_growth.py
