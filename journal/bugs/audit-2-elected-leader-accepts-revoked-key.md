# audit-2: an elected leader stores writes with a revoked key

Status: fixed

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

## Fix

On a group's leader, the gate holds writes and catalog changes until the node has the write lease, which follows the merge. Every request that the gate
has held is authorized again.

## Same mistake

Catalog changes with a revoked key are held likewise. Until the merge, reads and changes that concern this cluster alone are authorized as on the
follower that the cluster just was. Holding them would end reads, and the operator's access, whenever a leader lacks a majority.

## Cost

A write that waits for a promotion or switchover starts up to 20 ms later.

## Test

`system-tests/cases/security/audit_2_elected_leader_accepts_revoked_key.py`
