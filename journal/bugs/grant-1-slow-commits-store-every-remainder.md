# grant-1: with slow Raft commits, each stored remainder of a grant causes the next, and no region takes writes

Status: fixed

- **Found by** a model tester of the fix for [takeover-3](takeover-3-controller-changes-postpone-takeover.md), which caused it. Kind: no region takes writes. It brought [stalls-1](stalls-1-slow-controller-disk-stops-all-regions.md) back.
- **How it showed.** Each fsync of the leader's Raft log took 3 s, so a commit took 6 s. After one change of a cluster setting, no region acknowledged a write until the disk was fast again, 60 s later. Release 0.4.0 kept writing.
- **Cause.** The agent does not run during a commit that changes the leadership's state. `OwnGrant.tick` took that pause for the end of the renewals and stored a remainder, whose commit was the next pause, as was the one that restored the duration.
  Every lease had expired before it was published, while its requests kept the followers from voting.
- **Fix.** A remainder is stored only after 1 s of uninterrupted ticks.
- **What remains.** If both followers commit that slowly, a partition of 8 s makes each store a remainder, and the renewal waits for two commits. Writes then stopped for 10 s (one run). Release 0.4.0 had no gap with commits of twice that length.
- **Tests.** `OwnGrantTest`, and `system-tests/cases/controllers/grant_1_slow_commits_store_every_remainder.py`.
