# revocation-1: without a group, a follower that is cut off accepts a revoked key

Status: open

**This is a limit of the design.** It is the remainder of [restore-2](restore-2-cluster-out-of-reach-accepts-revoked-key.md).

- **Found by** a model's reading of the fix of journal-25, and shown on real processes. Kind: access. Trigger: a partition, without a group.
- **How it shows.** Home revokes a key, and east serves reads with it until it reconnects. So does a follower outside its leader's group, a survivor that was promoted by `force`, and a region that was restored without `mark_restored` while it is cut off.
- **Why every fix stops service after one fault.** East receives the same messages, none, whether home has revoked a key or has gone dark. A rule that refuses the key after some time therefore refuses every key after that time in each outage of home.
  Those are the outages in which the follower must serve the searches. A third member tells the two cases apart, and that is a group.
- **What is reported.** The revocation waits 16 s for each follower that the leader knows, and then answers `"acknowledged": false` with their names in `unconfirmed_clusters`. The 404 of a retry names them in its reason, until they have confirmed.
  On the follower, `catalog_staleness_ms` gives the age of its keys.
- **How to avoid it.** Form a group, or give keys an expiration.
- **Test.** `KeyLeaseTest.revocationNamesASilentFollowerThatNeedsNoLease` for the report, and `system-tests/cases/security/revocation_1_follower_without_group.py`.

## Review

A model that had not written the argument tried to refute it. It stands, and on real processes the revocation of a forced leader named both other regions. The majority that a forced member has left cannot name it: it answered `"acknowledged": true` while that member accepted the key. Both keys were refused everywhere once they had met.
Two further paths have fixes: [revocation-2](revocation-2-key-survives-a-rejoin.md) and [silence-1](silence-1-revocation-during-upgrade.md).
