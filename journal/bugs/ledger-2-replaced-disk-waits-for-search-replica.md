# ledger-2: after a disk replacement, later elections wait for a search replica that is down

Status: fixed

Found by a model tester of recorded histories. The fix of [repair-2](repair-2-old-disk-of-only-voter.md) caused it, and no release has it. Kind: outage.
Trigger: a voter's disk was replaced, and its process has run since. The other two voters crash and return while a search replica's node is down. Nothing is lost.

## Promise

A search replica never votes. If two of three nodes crash, the shard waits for both, and not for any other node.

## How it shows

All three voters run, yet 7 of 12 indices take no write for the 40 s observed, and health is red. The candidate logs "the repair waits for the records of node [home-3]".
By reading, the wait ends once that node returns, is removed or loses its copies after the node-left delay.

## Cause

`NodeContext.hasMissedBoot` is set for an empty disk too, and stays set until the process ends. `Candidate.shouldCollectRecords` therefore distrusts a copy that has
long since caught up with a primary, and also one of an index that was created after the boot.

## Fix

The winner collects records only while its own copy abstains. A copy stops abstaining once it has caught up with a primary or won an election, and a founding voter
of a new index never abstains.

## Cost

None. Elections wait in fewer cases.

## Test

`ScriptedRepairTest.voterThatCaughtUpOnAReplacedDiskDoesNotWaitForASearchReplica`, and
`system-tests/cases/writes/ledger_2_replaced_disk_waits_for_search_replica.py`
