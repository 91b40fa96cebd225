# keys-3: an isolated member of a group accepts a revoked key without a time limit

Status: fixed

- **Found by** a model reviewer of [restore-2](restore-2-cluster-out-of-reach-accepts-revoked-key.md), of which it is a part.
- **Kind.** Access. Trigger: a partition.
- **How it showed.** Home was cut off, and its successor revoked a key (200). Home served searches with the key for as long as the partition lasted.
- **Cause.** Authentication ignored the age of the catalog.
- **Fix.** With automatic failover, `CatalogGate` answers 503 to API keys once no leader with a majority has confirmed the node's catalog for 90 s
  (`KeyLease.hasExpired`). A failover may take a minute, so the other members stay below that. A node without any confirmation waits up to 25 s for
  one, since a restart would otherwise renew the 90 s. The admin secret is exempt, so an operator can inspect a lone survivor and promote it by force.
- **Cost.** After 90 s, keys get 503 on a member that reaches no leader, also if only its link to the leader is cut, and on the survivor of two lost regions.
  After a boot, requests with keys wait for the leader's first lease or confirmation.
- **Since then,** [key leases](../key-leases.md) have replaced the 90 s.
- **Test.** `CatalogGateTest.memberOfAGroupRefusesKeysOnceItsCatalogIsTooStale` and
  `system-tests/cases/security/keys_3_isolated_member_accepts_revoked_key.py`.
