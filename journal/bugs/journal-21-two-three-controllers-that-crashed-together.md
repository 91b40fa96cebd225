# journal-21: two of three controllers that crashed together wait for the third

Status: open

**This is a limit of the design.** A crashed disk equals a snapshot of it, behind which the third controller may hold a commit. An election could lose that commit. Waiting loses nothing, and a group fails over.

Found by a model tester at commit 034bf420, by reading, and later reproduced. Kind: hang. Trigger: several faults.

## Promises

- Writes continue while a backup is slow or down, and when a primary fails.
- Controllers can be added, removed, readdressed or started empty, and one restarted cleanly while another is down.

## How it shows

After a power loss from which one machine does not return, the live majority elects no Raft leader and no primary until an
operator acts.

## Cause

VoteGuard and BootValidator.mayVote cannot tell a crashed disk from an old one.

## Why no sound fix exists

Take two histories, after each of which A and C run and B is down.

1. C crashes, and then A and B lose power.
2. C crashes. A's disk is copied at the moment of the power loss in history 1. A and B go on to acknowledge a change. B stops, and A returns from the copy.

The disks of A and C are the same in both, byte for byte, and the change need not have reached the object store or a follower. A rule that elects a leader in the first
history therefore elects one in the second, where it discards an acknowledged change that B still holds, after the restore of only one disk. `OldDiskTest` requires that this
loses nothing. Only an operator can tell the histories apart, and `_trust_local_log` is that statement. The same holds for a shard's voters.

## What is reported

Nothing is silent. Requests get 503, health is red, and the `problem` of each waiting controller in `GET /_cluster/controllers` gives the cause. It takes the failure of two controllers and the absence of one. A setting that rules out snapshots would be the same statement as
`_trust_local_log`, made before anyone knows whether it is true.

## Same mistake

None found.

## Test

`system-tests/cases/operator/journal_21_crashed_majority_waits_for_third.py`

## Review

A model that had not written the argument tried to refute it. It stands. Tried by reading: a vote of the store or of the data nodes, neither of which need have seen the last commit, and an election after a timeout, which is the same rule in both histories. The refusal loses nothing, and names its cause.
