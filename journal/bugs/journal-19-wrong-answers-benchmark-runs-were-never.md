# journal-19: wrong answers of benchmark runs were never examined

Status: suspected

Found by a model tester at commit 034bf420, by reading, and not reproduced. Kind: wrong answer. Trigger: ordinary fault.

## Promises

- A follower whose history is gone reports stale, refuses reads that promise freshness, and never serves a silent gap.
- A follower whose leases expired re-bootstraps without silently skipping anything.

## How it shows

139 of 498,000 answers were wrong while a follower rebuilt and its disks filled. 131 were not kept. Several later runs did not save their
count.

## Cause

Probably the old driver, which required every event of a follower that reported itself stale. A rerun showed that mechanism, but without
full disks.

## Proposed fix, untested

None known to be needed. Repeat the run with full disks, and keep every wrong answer.

## Same mistake

None found.
