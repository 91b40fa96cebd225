# restore-2: a member that is cut off accepts a key whose revocation was acknowledged

Status: fixed

- **Found by** a model's reading of the fix of [journal-25](journal-25-restore-revives-revoked-key.md), and then shown on real processes.
- **Kind.** Access. Trigger: a partition.
- **Promise.** Requests need an unrevoked credential.
- **How it showed.** East was cut off, and home revoked a key (200, since west had it). East served reads with the key for 90 s.
- **Cause.** The revocation waited only for a majority, and east's confirmation came from the leader, so it had to outlast a failover.
- **Fix.** From feature level 5, a member accepts keys under a 15 s lease from any majority. A revocation is answered once every node of every member has applied it, or that lease has expired. [Key leases](../key-leases.md) has the design, the rejected options and the cost.
- **Same mistake.** A connected follower accepted the key for its lag after the 200, and the 404 of a retry waited for the majority only. Both now take the same wait.
- **Earlier parts.** [keys-3](keys-3-isolated-member-accepts-revoked-key.md) set the limit of 90 s. [keys-1](keys-1-follower-forwards-revoked-key.md) ended forwarded writes with such a key.
- **What remains** needs a deployment without a group: [revocation-1](revocation-1-follower-without-group-accepts-revoked-key.md) for keys, and [known-5](known-5-write-voids-deletion.md) for a write that keeps a deleted index.
- **Test.** `KeyLeaseTest` and `system-tests/cases/journal/restore_2_cut_off_follower_accepts_revoked_key.py`.
