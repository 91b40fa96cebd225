# journal-21: two of three controllers that crashed together wait for the third

Status: suspected

Found by a model tester at commit 034bf420, by reading, and not reproduced. Kind: hang. Trigger: several faults.

## Promises

- Writes continue while a backup is slow or down, and when a primary fails.
- Controllers can be added, removed, readdressed or started empty, and one restarted cleanly while another is down.

## How it shows

By reading. After a power loss from which one machine does not return, the live majority elects no Raft leader and no primary until an
operator acts.

## Cause

VoteGuard and BootValidator.mayVote cannot tell a crashed disk from an old one.

## Proposed fix, untested

None without other evidence that a disk is current. Trusting it would widen journal-3.

## Same mistake

None found.
