# boot-1: a controller's snapshot and an empty controller lose committed metadata unnoticed

Status: suspected

Found by reading, by a model that looked for the mistake of [journal-3](journal-3-snapshot-and-lost-disk-lose-writes.md) in `VoteGuard`. Not reproduced.
Kind: lost data. Trigger: several faults.

- Sequence: with controller C down, A and B commit a change, such as a new index. A returns from an earlier snapshot, B returns empty, and C starts.
- Cause: `VoteGuard.recordPeer` counts B's answer although B has lost its log. Every poll completes, no log has the change, and A or C is elected.
- Limit: `Nodes.register` detects the loss if some node's disk has recorded a later metadata position. On three nodes no such disk remains.

## Proposed fix, untested

A poll does not count the answer of a controller with an empty log, unless the polling controller has a confirmed clean stop or a peer has kept running with
a current log. A crash of all controllers that destroys one disk would then need `_trust_local_log`.
