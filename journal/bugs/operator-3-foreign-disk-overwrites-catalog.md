# operator-3: a controller on another cluster's disk overwrites the catalog

Status: open

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: operator action.

## Promises

- An acknowledged write is stored on a majority of its shard's promotable copies.
- Controllers can be added, removed, readdressed or started empty, and one restarted cleanly while another is down.
- No unreadable file or log is deleted until another copy holds its operations or the loss is accepted.

## How it shows

A cluster boots with one disk from an equally named cluster that has a higher Raft term. The two healthy nodes exit with 70. With the right
disk back, nodes still exit with 70 or answer 503, and 0 of 500 events are readable.

## Cause

RaftDirectory derives the group UUID from names alone. VoteGuard.recordPeer takes the foreign log for the best one, so only it can be
elected.

## Proposed fix, untested

Send the disk's original cluster UUID in probes and Raft messages, and refuse a peer with another one. Empty disks and the first release
have none.

## Same mistake

operator-7 and operator-10 also check the boot record too late.

## Test

`system-tests/cases/operator/operator_3_foreign_disk_overwrites_catalog.py`
