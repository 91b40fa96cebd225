# boot-1: a controller's snapshot and an empty controller lose committed metadata unnoticed

Status: fixed

Found by reading, by a model that looked for the mistake of [journal-3](journal-3-snapshot-and-lost-disk-lose-writes.md) in `VoteGuard`, and then reproduced.
Kind: lost data. Trigger: several faults. 034bf420 has the bug too.

## How it shows

With controller C down, A and B commit a new index. A returns from an earlier snapshot, B returns empty, and C starts. The cluster runs, and the index gets 404.

## Cause

`VoteGuard.recordPeer` counted B's answer although B had lost its log. Every poll completed, no log had the change, and A or C was elected.

## Fix

A controller that has seen a commit does not count the answer of a peer with an empty data directory. It abstains until that peer has copied the log, its own clean stop is
confirmed, or an operator sends `_trust_local_log`, which its `problem` names. A disk that is lost beside running peers needs no operator.

## Rejected

*Counting the answer if a third controller has kept running.* That controller may have been cut off while the other two committed (`--pause` in the script).

## What remains

- A peer that has lost only its Raft files still counted: [known-17](known-17-corrupt-controller-loses-metadata.md).
- A peer that has copied part of the log counts too. It is like a second snapshot: [repair-1](repair-1-majority-of-snapshots.md).

## Cost

- An empty disk together with the restart of a second controller needs `_trust_local_log`, although usually nothing is lost. That includes a disk replaced while the whole
  cluster is stopped. A controller that has received no entry since the cluster's first start is exempt: [election-1](election-1-controller-killed-in-first-start.md).
- `OldDiskTest`, `RandomFaultTest`, `VoteGuardTest`, the simulator and the script of journal-3 expected that state to heal unaided. Their operator now sends the call.
  Their faults and checks are unchanged.

## Test

`VoteGuardTest.answerFromAnEmptyDiskCountsOnceThePeerHasALog`, and `system-tests/cases/operator/boot_1_old_and_empty_controller.py`.
