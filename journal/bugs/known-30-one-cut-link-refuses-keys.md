# known-30: one cut link gives every API key 503 on a member of a group

Status: open

- **Found by** a model's review of the admitted limits, and shown by a model tester who followed up the leads of others.
- **Kind.** Outage, after one fault. It is the cost of keys-3.
- **How it shows.** With only west's link to home cut, a valid key gets 503 on west after about 90 s, although west reaches the third member. It repeated in 2 of 2 runs.
- **Cause, by reading.** Only the leader confirms that a member has every revocation.
- **Test.** `system-tests/cases/security/known_30_one_cut_link_refuses_keys.py`.
