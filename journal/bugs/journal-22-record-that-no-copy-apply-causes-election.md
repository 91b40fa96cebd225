# journal-22: a record that no copy can apply causes election rounds without a bound

Status: fixed

Found by a model tester at commit 034bf420, by reading. A test of the protocol with an index that never finishes applying reproduced the transfer. Kind: hang. Trigger: several faults.

## Promises

- A fault in one shard copy never stops its node; the copy is set aside and rebuilt.
- A shard that may lack an acknowledged write is quarantined, and health is red.

## How it shows

Before that commit the quarantine took 8 to 336 terms. It now takes two, but a backup whose apply is slower than an election still causes
another round.

## Cause

An elected backup gives the record to the emptied copies before it has applied it. Nothing counts failures at one position
(CopyFailurePolicy).

## Fix

A primary serves no damaged voter until it has applied the committed records that it inherited. An elected backup thus fails on the record before
an emptied copy can get it. Each copy fails once, and the shard is then quarantined.

## Rejected

*Counting failures at one position.* The count would have to survive restarts and travel in votes.

## Same mistake

A follower pulls such a record again from its upstream, every ten seconds. That holds no other shard up, and ends when the leader is repaired.

## Cost

After an election, the replacement of a damaged voter can start up to a second later.

## Test

`UnappliedRecordTest`
