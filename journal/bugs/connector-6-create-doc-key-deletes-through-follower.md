# connector-6: through a follower and an alias, a `create_doc` key deletes and replaces documents

Status: fixed

- **Found by** a model tester of clients and connectors, on real processes. Kind: security, lost data.
- **How it showed.** A key had `write` on an alias and only `create_doc` on `ledger`. Just after the alias moved to `ledger`, a bulk through a follower with a create in `ledger` also deleted and replaced 16 of 16 documents there.
- **Cause.** The follower sent one set of permitted names, and the leader granted each for every kind of write.
- **Fix.** The follower sends the key's patterns for `create_doc` and `write`, and the leader evaluates them (`ForwardedGrants`).
- **Same mistake.** The follower also checked the key against its own, possibly old, member, so a key for only the new member got a final 403. It now leaves a mirrored alias's member to the leader.
- **Rejected.** The leader cannot look the key up, since a follower may have keys of its own.
- **Cost.** The patterns travel with each forwarded request. The bug remains while either node of the hop runs 0.4.0 ([residual-9](residual-9-fixes-wait-for-upgrade.md)). Such a leader answers 503 to a key without the privilege on the member.
- **Tests.** `ForwardedGrantsTest`, and `system-tests/cases/security/connector_6_forwarded_alias_write_passes_create_doc.py`
