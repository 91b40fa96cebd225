# journal-9: `_trust_local_log` deletes intact indices that the surviving controller does not know

Status: open

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: operator action.

## Promises

- `_trust_local_log` revives a cluster whose majority lost its Raft files.
- An acknowledged write survives any failover in the leader cluster.

## How it shows

With home-2 down, create an index with 200 documents. The other two nodes lose only their Raft files, and home-2 gets the call with
`accept_data_loss=true`. Expected: the two intact copies are kept. Actual: both are deleted, reads get 404, and health is green. This is
documented, and the operator has consented.

## Cause

BootValidator.listCurrentCopies omits every copy without a placement, and the host deletes its files.

## Proposed fix, untested

Possible. Delete a copy only if the catalog's marks cover its index's origin, and otherwise set it aside and report it in health.

## Same mistake

By reading, a restore of the controllers' disks alone takes the same path.

## Test

`system-tests/cases/journal/journal_9_trust_local_log_deletes_indices.py`
