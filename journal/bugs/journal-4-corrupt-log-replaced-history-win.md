# journal-4: a corrupt log of a replaced history can win an election

Status: fixed

Found by a model tester at commit 034bf420, by reading. A test of `Election` reproduced it. Kind: lost data. Trigger: several faults.

## Promises

- An acknowledged write survives any failover in the leader cluster.
- Each follower shard shows a gap-free, duplicate-free prefix of its leader shard's history, in sequence-number order.

## How it shows

By reading. A follower shard replaces its history by a shorter one. A voter that missed this returns with a corrupt log while the others
abstain. Its longer committed end wins, and what the shard committed since is discarded.

## Cause

Election.listContenders admits every vote with a `lostLog`, and getRequiredEnd trusts its committed end, whichever history it belongs to.

## Fix

A damaged voter's log of an earlier term no longer contends if a majority of the voters has intact logs with terms, or if the latest term has committed
a record. If the remaining log knows no terms, the bound on the lost log gives them. If that is unknown too, the log does not contend against an
intact majority, but quarantines the shard if it is longer: it is then either a replaced history or the last trace of writes. After `accept_data_loss`
the [digests decide](writes-8-repair-prefers-empty-learner.md).

## Rejected

*Recording the term of the last replacement in the placement.* It needs a new field, and a corrupt log often has no term to compare with it.

## Same mistake

None found. A bootstrapped log was already capped at the stored commit.

## Cost

None beyond that of [journal-3](journal-3-snapshot-and-lost-disk-lose-writes.md).

## Test

`ElectionTest.damagedLogOfAReplacedHistoryNeverWins`. `salvagedLogBeatsALaterTermThatCommittedNothing` keeps the case for which such logs were admitted.
