# journal-4: a corrupt log of a replaced history can win an election

Status: suspected

Found by a model tester at commit 034bf420, by reading, and not reproduced. Kind: lost data. Trigger: several faults.

## Promises

- An acknowledged write survives any failover in the leader cluster.
- Each follower shard shows a gap-free, duplicate-free prefix of its leader shard's history, in sequence-number order.

## How it shows

By reading. A follower shard replaces its history by a shorter one. A voter that missed this returns with a corrupt log while the others
abstain. Its longer committed end wins, and what the shard committed since is discarded.

## Cause

Election.listContenders admits every vote with a `lostLog`, and getRequiredEnd trusts its committed end, whichever history it belongs to.

## Proposed fix, untested

Possible. Record in the placement the term of the last replacement, and ignore the end of a log whose known terms precede it. Quarantine if
its terms are unknown.

## Same mistake

None found.
