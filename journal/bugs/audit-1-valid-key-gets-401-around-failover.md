# audit-1: a leader without the write lease answers 401 to a valid key

Status: fixed

Found by a model tester of recorded histories with security on. Kind: wrong answer, a gap in the fix of
[clients-16](clients-16-valid-key-gets-401.md). Trigger: a region failover after a key was created. Producers stop on a 401, and rsyslog discards the events.

## Promises

- A node answers 401 to a key only once its catalog is known to be current, and 503 if that fails.
- Keys work on followers and after promotion.

## How it shows

- A former leader that is cut off answers 401 to every key that its successor has created, for as long as the partition lasts.
- A follower that lacks an acknowledged key holds the requests with it. Once it is elected, it answers all of them with 401, and also those that
  arrive until it has merged another member's catalog. In one run that was every request of the 5 s before the election.

## Cause

`CatalogGate.knowsCredential` and `confirmCredentials` take the catalog lease together with `Leadership.isLeader` as proof of a current catalog.
That lease covers only this cluster's own changes. In a group, the catalog is current only while the node also holds the write lease of its epoch.

## Fix

A group's leader counts as knowing every credential only while it holds the write lease. Otherwise it waits for that lease, and then answers 503.

## Same mistake

audit-2 and audit-3 have the same cause.

## Cost

A leader without the write lease takes 10 s to answer an unknown key, with 503.

## Test

`system-tests/cases/security/audit_1_valid_key_gets_401_around_failover.py`
