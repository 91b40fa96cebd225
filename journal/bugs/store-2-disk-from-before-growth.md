# store-2: a controller on a disk from before the growth to three replaces the catalog

Status: fixed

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

## Fix

The only stored member polls the configured controllers before Ratis starts. If one is a member of the same group, it moves its files to
`raft-abandoned-*` and copies the metadata. Adopting the others' members would not do, since the entries of the old log override them. While it leads alone, it also polls
each controller that has probed it, which covers a restored configuration file. Members of a larger group do not count the answer of a peer that sees only itself.

## Same mistake

The first node, started empty with its old file, founds a cluster with another UUID, which the others refuse (operator-3). The old member's lone election during the
change to two members is safe on a current disk, since no entry commits without it.

## Cost

The only member waits for the other controllers in its file, or for `_trust_local_log`. If it crashes within the milliseconds between a new member's storing the change and
its own applying it, it moves current files aside, and the new member needs `_trust_local_log`.

## Test

`ControllerRepairTest.controllerOnADiskFromBeforeTheGrowthCopiesTheMetadata`, and `system-tests/cases/controllers/store_2_disk_from_before_growth.py`.
