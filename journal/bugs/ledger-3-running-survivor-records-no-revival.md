# ledger-3: `_trust_local_log` on a survivor that has kept running splits the controllers' state

Status: fixed

Found by a model tester of recorded histories, as a gap in the fix of [operator-4](operator-4-trust-local-log-splits-state.md). Kind: crash.
Trigger: of five controllers, three lose their disks, one is down, and the survivor has missed an election without restarting.

## Promise

`_trust_local_log` revives a cluster whose majority lost its Raft files. A controller that returns with later changes moves its files to `raft-abandoned-*`.

## How it shows

The call to the survivor revives the cluster, but no node logs "reviving the metadata". The fifth controller returns and keeps its files. Health is green, and all logs
end at the same term and index. Once that controller leads, up to four of five nodes exit with "the controllers' metadata does not follow version 47".
After their restart another controller led, and every event was there. A loss was not shown.

## Cause

`RaftRpc.requestVote` counts the votes of empty logs whenever the disk is trusted, but proposes a revival only if `VoteGuard.reliesOnTrust`. That is false once the log
has an entry of a leader that was elected after the boot, which holds for every controller that has run normally. The empty controllers complete their polls with
each other, and so rely on no trust either. The revived history then reuses the terms and indices of the abandoned one.

With three controllers no revival is recorded either, but an abandoned log then exists only if a lost disk returns.

## Fix

`VoteGuard.requiresRevival` also holds whenever a trusted candidate counts the vote of an empty log.

## Cost

Trust lasts until the controller stops. If it later wins an election with the vote of one replaced, still empty controller, that is a revival and a boot too.

## Test

`EmptyMajorityTest.survivorThatKeptRunningRecordsARevival`, and `system-tests/cases/controllers/ledger_3_running_survivor_records_no_revival.py`.
