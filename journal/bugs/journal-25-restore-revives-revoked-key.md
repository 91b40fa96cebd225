# journal-25: a revoked key works again after a restore

Status: open

Found by a model tester at commit 034bf420. Kind: security. Trigger: operator action.

## Promises

- With security on, requests need a valid, unexpired, unrevoked credential, and nodes mutual TLS 1.3.
- In a group, changes to templates, policies, settings, aliases and keys, and a user's deletions of streams and indices, are acknowledged once a majority of clusters holds them, or get 503 after 18 s.

## How it shows

In a group, revoke a key (200), restore home, and send `mark_restored` before it reaches the others, as the runbook advises. Expected: 401
or 503. Actual: 39 of 39 searches in 20 s got 200.

## Cause

Authentication reads the local catalog and ignores that it is unconfirmed since the boot, or known to be restored.

## Proposed fix, untested

Possible. After a known restore, answer 503 to catalog keys until a majority's changes are merged or the loss is accepted; the admin secret
must keep working. Covering undetected restores means doing so after every boot, which stops reads on a region that boots alone.

## Same mistake

A restored follower.

## Test

`system-tests/cases/journal/journal_25_restore_revives_revoked_key.py`
