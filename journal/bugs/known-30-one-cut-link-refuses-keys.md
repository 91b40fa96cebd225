# known-30: one cut link gives every API key 503 on a member of a group

Status: fixed

- **Found by** a model's review of the admitted limits, and shown by a model tester who followed up the leads of others.
- **Kind.** Outage, after one fault. It was the cost of [keys-3](keys-3-isolated-member-accepts-revoked-key.md).
- **How it showed.** With only west's link to home cut, a valid key got 503 on west after about 90 s, although west reached the third member.
- **Cause.** Only the leader confirmed that a member had every revocation.
- **Fix.** Any majority confirms the keys, and passes on the revocations that the member lacks ([key leases](../key-leases.md)). This works at every feature level, between upgraded controllers.
- **Test.** `KeyLeaseTest`, `FailoverAgentTest.membersConfirmTheirKeysWhileTheyReachAMajority`, and in `system-tests/cases/security` `known_30_one_cut_link_refuses_keys.py` and `known_30_revocation_crosses_cut_link.py`.
