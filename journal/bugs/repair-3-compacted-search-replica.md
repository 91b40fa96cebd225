# repair-3: a repair cannot take a search replica's records from below its compaction point

Status: suspected

- **Kind.** Lost data. Found by the model that fixed [writes-8](writes-8-repair-prefers-empty-learner.md), by reading, and not reproduced.
- **Conditions.** The surviving voter's log ends below a search replica's compaction point, the sealed files in the store are missing or corrupt, and an
  operator accepts the loss.
- **Cause.** A repair fetches log records, which a compacted prefix no longer has. The voter wins with its short log, and the search replica is reset.
- **Proposed fix, untested.** Let the search replica upload its commit, or make it the only voter.
