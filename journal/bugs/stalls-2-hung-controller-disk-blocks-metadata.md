# stalls-2: a Raft leader with a hung log stays the leader

Status: open

Found by a model tester at commit 034bf420. Kind: hang. Trigger: several faults.

## Promises

- Writes continue while a backup is slow or down, and when a primary fails.

## How it shows

A killed data node's primaries were not replaced in 60 s. A quarter of all items and a rollover got 503.

## Cause

`RaftMember` waits without a timeout, and nothing makes the leader step down.

## Test

`system-tests/cases/stalls/stalls_2_hung_controller_disk_blocks_metadata.py`
