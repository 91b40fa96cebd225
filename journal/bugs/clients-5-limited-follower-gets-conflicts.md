# clients-5: a `--follow` pattern that matches `convoy-conflicts` gives a partner the sources of other indices

Status: open

Found by a model tester at commit 034bf420. Kind: security. Trigger: ordinary fault.

## Promises

- Only `*` or its exact name grants `convoy-conflicts`.
- A `--follow` cluster gets only matching indices, no templates, aliases, policies or keys, and cannot vote or write.

## How it shows

A failover puts a version of `payroll/1` into the conflict stream. A partner with `--follow 'con*'` follows that stream and reads the
source. An API key with the same pattern gets 403.

## Cause

`FollowScope.includesName` is a plain wildcard match. Only `CredentialAuthorizer.CredentialGrants.hasPrivilege` has the rule for the
conflict stream.

## Proposed fix, untested

Put the rule (`*` or the exact name) into one function in `model`, and call it from both. `CatalogFilter`, `FeedAdmission`, `StoreControl`
and `Reconciler` all go through `includesName`. Trap: a partner that already holds the stream.

## Same mistake

None found.

## Test

`system-tests/cases/clients/clients_5_limited_follower_gets_conflicts.py`
