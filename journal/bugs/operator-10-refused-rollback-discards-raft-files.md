# operator-10: a refused rollback has already discarded the Raft files

Status: open

Found by a model tester at commit 034bf420. Kind: hang. Trigger: operator action.

## Promises

- An old node is then refused, keeps its data, and rejoins once upgraded.
- A node refuses to start on an unknown format version, and changes no data.

## How it shows

The earlier release exits with 1 on three upgraded controllers, but has moved each one's files to `raft-corrupt-*`. On the current release
the cluster still answers 503 after 35 s.

## Cause

The earlier release starts Raft before it reads the boot record, and takes level 2 files for corrupt.

## Proposed fix, untested

The released code cannot change. Its RaftDirectory refuses any extra directory in `raft/` before it changes anything, so create one before
the first level 2 entry is stored. RaftDirectory.findGroup and Ratis must ignore it.

## Same mistake

Node.startComponents still starts Raft first.

## Test

`system-tests/cases/operator/operator_10_refused_rollback_discards_raft_files.py`
