# restore-2: a cluster that cannot learn of a revocation or a deletion acts without it

Status: open

- **Found by** a model's reading of the fix of [journal-25](journal-25-restore-revives-revoked-key.md), and then shown on real processes.
- **Kind.** Access. Trigger: a partition, alone or with a restore that nobody detects.
- **Promises.** Requests need an unrevoked credential. A deleted index does not return, unless a later leader wrote in it.
- **How it shows.** East is cut off, and home revokes a key (200, since west has it). East keeps accepting the key until it reconnects. A region that is
  restored without `mark_restored` while it is cut off does the same. Without a group, a promoted follower or a restored leader can also write to an
  index whose deletion it lacks, which keeps that index.
- **Cause.** The change is on clusters that this one cannot reach.
- **Why no fix is possible.** To the cluster, this is the same as the other regions being dark with nothing revoked, in which case it must go on serving
  searches and, without a group, take over writes. Refusing keys whenever the leader is silent would stop every follower's reads in the outage that
  they exist for. Applying the late deletion would lose the acknowledged writes that followed it.
- **How to avoid it.** Give keys an expiration, and send `mark_restored` after every restore.
- **Script.** `system-tests/cases/journal/restore_2_cut_off_follower_accepts_revoked_key.py`
- **Review.** A model reviewer agrees for deletions, and for clusters without a group. In a group, as in the script, a fix is possible. A follower in the majority
  has a new leader after one lease, so the outage of one region would not stop its reads. `Revocations.mayBeOutdated` could answer 503 to mirrored keys once the
  catalog's freshness, which every node tracks, is older than a minute. That bounds the exposure; closing it needs a revocation to wait as long for a silent member.
  It was not made, because an isolated region, or the survivor of two, would then serve no search with a key. That is a choice of availability, not an impossibility.
