# disks-1: a node keeps the copy of a deleted index that is followed again, and its writes replace the leader's

Status: fixed

- **Found by** the simulator (`--local`, seed 90001227 at 43a9ebe2), and then shown on real processes. Kind: lost data.
- **Trigger.** A follower unfollows an index and writes to it. A user deletes it there, and the follower follows the leader's index again, under the same UUID.
  A node with a copy is paused or down meanwhile, and gets both changes in one state.
- **Promise.** An acknowledged write that no user deleted survives, and a follower shows a prefix of its leader's history.
- **How it showed.** The node elected its old log. The follower offered the deleted writes as a tail, and the leader merged them over its own.
- **Cause.** A node identified a copy by its shard id alone, and deleted it only if it saw a state without the placement.
  [overlap-3](overlap-3-adoption-revives-retained-copies.md) made the controller commit such a state, which a node can still miss.
- **Fix.** A placement has the state version that created it, and each reset entry of the write-ahead log repeats that value. A running or booting node
  deletes a copy with another value, and what it had set aside for that shard. If the controllers have lost metadata, the copy goes to `orphaned/` instead.
  For a copy whose log entries are lost, the disk's `position` decides. A copy of an earlier release has the value 0, as its placement does.
- **Rejected.**
  - *Comparing the log's last term with the placement's first.* A bootstrapped copy and one with a damaged log know no term.
  - *The `position` alone.* It is written in the background, so it is not atomic with the copy's first or last entry.
  - *A new UUID for an unfollowed index.* Segments, ids, tokens and object keys contain the UUID.
- **Cost.** One varint per placement and per reset entry. It needs feature level 4 when the index is followed again. A booting node that deletes damaged files of the
  earlier placement records an unknown loss in their place, which quarantines an only voter without an upstream.
- **Tests.** `ReplacedPlacementTest`, and `system-tests/cases/catalog/disks_1_node_keeps_copy_of_deleted_index.py` for a pause and a restart.
