# availability-3: writes that had not left a dark region are missing until it returns

Status: dismissed

- **Found by** a model's review of the README's limits, by reading.
- **The case.** Following is asynchronous, so a promoted follower lacks the old leader's last writes.
- **Why it is no bug.** A write is promised to survive failovers within its cluster, and a follower to show a prefix. Every read is marked `incomplete`, `max_staleness` gets 503, and the writes are merged when the region returns.
  After `accept_loss`, reads name the excluded region.
- **Why it stays.** To have every write elsewhere, each acknowledgement would wait for another region, and a paused follower would stop the leader.

## Review

A model that had not written the argument tried to refute it. It stands. Tried by reading: a wait for any one follower, which still makes each acknowledgement cross regions, and stops writes in a deployment of two.
