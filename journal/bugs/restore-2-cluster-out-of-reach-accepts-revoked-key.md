# restore-2: a cluster that cannot learn of a revocation or a deletion acts without it

Status: open

**This is a limit of the design.** A cluster that is cut off gets the same messages whether or not a key was revoked. Refusing keys at once would stop searches in every outage.

- **Found by** a model's reading of the fix of [journal-25](journal-25-restore-revives-revoked-key.md), and then shown on real processes.
- **Kind.** Access. Trigger: a partition, alone or with a restore that nobody detects.
- **Promises.** Requests need an unrevoked credential. A deleted index does not return, unless a later leader wrote in it.
- **How it shows.** East is cut off, and home revokes a key (200, since west has it). East keeps serving reads with the key: for up to 90 s in a group, and
  otherwise until it reconnects. Without a group, a region that is restored without `mark_restored` while it is cut off does the same, and so does a
  survivor that is promoted by force. Without a group, a promoted follower or a restored leader can also write to an index whose deletion it lacks, which keeps that index.
- **Cause.** The change is on clusters that this one cannot reach.
- **Fixed parts.** [keys-3](keys-3-isolated-member-accepts-revoked-key.md) set the limit of 90 s. [keys-1](keys-1-follower-forwards-revoked-key.md) ended forwarded writes with such a key.
- **Why no fix is possible without a group.** To the cluster, this is the same as the other regions being dark with nothing revoked, in which case it must go on
  serving searches and take over writes. Applying the late deletion would lose the acknowledged writes that followed it.
- **Why a window remains in a group.** Take a read that reaches east just after the cut. East has received the same messages whether or not the majority has
  revoked the key since. So either every read waits for another region, or east answers under a lease and the revocation waits until that lease has expired.
  The first gives up local reads. A lease from the leader must outlast a failover, so the second holds a revocation for 90 s when a member falls silent, where
  catalog.md promises an answer once a majority has it. That would delay the answer, and end the access no sooner.
- **Not tried.** Followers could confirm their keys to each other, without a leader. Their lease could then be shorter than a failover, and a revocation could wait
  for it. That needs a new exchange between followers, which must also carry the revocations that one of them lacks.
- **How to avoid it.** Give keys an expiration, and send `mark_restored` after every restore.
- **Script.** `system-tests/cases/journal/restore_2_cut_off_follower_accepts_revoked_key.py`
