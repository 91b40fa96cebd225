# availability-2: shards wait for two crashed voters, or for an operator

Status: dismissed

- **Found by** a model's review of the README's limits, by reading.
- **The case.** A node that restarts after a crash does not trust its disk. If two of three voters fail, their shards wait for both, and for an operator if one has lost its disk.
- **Why it is no bug.** It takes two faults, and nothing is lost or answered wrongly. Requests get 503, health is red, and `_cluster/allocation/explain` gives the cause.
- **Why the shard cannot start.** The lost disk and the crashed one can be the majority of an acknowledged write, and the crashed one can be a snapshot from before it. [journal-21](journal-21-two-three-controllers-that-crashed-together.md) has the two histories.
  `_repair?accept_data_loss=true` is the operator's statement of which one occurred.

## Review

A model that had not written the argument tried to refute it. It stands. Tried by reading: starting from the surviving crashed voter and the stored commit, which can both lack a write that only the lost disk had.
