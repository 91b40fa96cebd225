# audit-2: an elected leader stores writes with a revoked key

Status: open

Found by a model tester of recorded histories with security on. Kind: access. Trigger: a key is revoked while the successor is cut off
from the leader, and the leader then fails.

## Promise

A newly elected leader merges the changes of a majority before it takes writes, so it never acts on a revoked key.

## How it shows

The revocation gets 200, since home and west hold it. East is elected. Writes with the key that reach east between its promotion and its merge
of west's catalog wait for the write lease, and then get 201 and are stored. Searches with the key get 200 in that time. It lasts about 0.3 s with the default
links, and grows with the round trip.

## Cause

`HttpExchange.admit` checks the key when the headers arrive, and checks it again only if the node lacked the catalog lease. A promoted
cluster keeps that lease, so `CatalogGate` is open before the merge. The write then waits behind the gate, with the grants of the older catalog.

## Proposed fix, untested

For a request with a catalog key, keep the gate closed on a leader in a group until the node has had the write lease of its epoch, and check the key afterwards.

## Same mistake

By reading, a catalog change with a revoked `admin` key waits in `MetadataNode.sendWithRetries` and is then applied, also one that creates a key.

## Test

`system-tests/cases/security/audit_2_elected_leader_accepts_revoked_key.py`
