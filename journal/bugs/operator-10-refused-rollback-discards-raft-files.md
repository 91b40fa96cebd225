# operator-10: a refused rollback has already discarded the Raft files

Status: fixed

Found by a model tester at commit 034bf420. Kind: hang. Trigger: operator action.

## Promises

- An old node is then refused, keeps its data, and rejoins once upgraded.
- A node refuses to start on an unknown format version, and changes no data.

## How it shows

The earlier release exits with 1 on three upgraded controllers, but has moved each one's files to `raft-corrupt-*`. On the current release
the cluster still answers 503 after 35 s.

## Cause

The earlier release starts Raft before it reads the boot record, and takes level 2 files for corrupt.

## Fix

A controller creates `raft/upgraded/` before it applies a state of level 2 or above. The first release refuses any second directory there before it changes
anything. Ratis and the release of level 2 ignore it.

## Same mistake

The release of level 2 also starts Raft first, and could lead on a state of level 3. From that level on, `raft/members` has version 2, which it refuses without
moving anything. This release reads the boot record before it starts Raft.

## Cost

The first release words its refusal as if the controllers had changed. `RollingUpgradeTest` accepts that message, and now also checks that no Raft file was moved.
A cluster that the release of level 2 upgraded has no such directory until it runs this release.

## Test

`ControllerRepairTest.earlierReleasesRefuseTheFilesBeforeTheyStartRaft`, and `system-tests/cases/operator/operator_10_refused_rollback_discards_raft_files.py`.
