# ratis-2: an earlier `_trust_local_log` accepts a later loss of metadata

Status: fixed

Found by a model tester of the controllers, as a gap in the fix of [ledger-4](ledger-4-empty-controllers-elect-outdated-log.md). Kind: lost data, unreported.
Trigger: a controller that once got the call has kept running. It falls behind, and the other two lose their disks.

## Promise

A cluster whose majority has lost its Raft files waits for `_trust_local_log?accept_data_loss=true`.

## How it shows

The call ends an outage that lost nothing, and the cluster is green again. After the later loss nobody sends a call, but the cluster resumes with the
outdated catalog, and an index with 100 acknowledged events gets 404. Without the earlier call it waits, and the operator can restore a disk or promote a follower.

## Cause

`VoteGuard.isDiskTrusted` is never cleared, so `mayCountVote` counts the votes of empty logs until the process stops. The manual states that duration.

## Fix

`VoteGuard` remembers the log's last entry at the call, and counts the votes of empty logs only until a later entry has been applied. The poll stays complete.

Cost: each loss needs its own call. `VoteGuardTest.commitAfterTrustDiskEndsTheCountingOfEmptyLogs` covers the rule.

## Test

`system-tests/cases/operator/ratis_2_trust_covers_later_loss.py`
