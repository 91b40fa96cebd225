# record-2: an isolated leader reports a repeated deletion as complete, and its successor accepts the revoked key

Status: fixed

- **Found by** a model tester of client histories, by reading. Kind: wrong answer and access. Trigger: a group's leader is cut off, and a client repeats a
  deletion that got no answer. 034bf420 has it too.
- **Promise.** In a group, a deletion is acknowledged once a majority of the clusters holds it, and an elected leader never acts on a revoked key (catalog.md).
- **How it shows.** The first request waits for a majority, and gets 503 after 18 s. While the lease lasts, a repeated revocation gets 404, which a client takes for
  a completed one, as in [keys-2](keys-2-lagging-follower-answers-404-to-deletion.md). A repeated `DELETE /_index_template/drafts*` gets 200 with `"acknowledged": true`.
  The successor stores a write with the key, and applies the template.
- **Cause.** The leader applies a change before a majority holds it. Only a command that changes something waits in `FollowerCatalogs.waitForMajority`. A refusal does not,
  and neither does a request that resolves to no command (`CommandBatches.submitInOrder`) or to a 404 on the node (`ResourceEndpoints.findResources`).
- **Same mistake, by reading.** Deletions of policies and alias members. Deletions of streams and indices, also with `ignore_unavailable`, if the partition begins after `DeletionBarrier`.
- **Fix.** After a 404, and after a deletion that may skip names, `CatalogGate.deleteOnGroupLeader` waits until a majority covers the last change of the leader's branch.
  That covers every kind of deletion. A controller of 034bf420 does not wait.
- **Second fix.** After a boot or promotion the leader's branch had no change to wait for, so an unconfirmed deletion from before it was reported as complete. Such a request now
  logs an empty change first (`CatalogMarks.ensureLastChange`). Logging one at every boot was rejected: it would give each isolated leader a catalog tail.
  That gap was never reproduced. A script that restarted an isolated leader got 503 without the fix too, for lack of a lease: it takes grants that arrive while catalog polls do not.
  `FailoverAgentTest.leaderOfAGroupHasAChangeToAwaitAfterItsPromotion` tests the rule.
- **Fixed later.** A follower outside the group answered from its own catalog: [record-6](record-6-outside-follower-reports-unconfirmed-deletion.md).
- **Cost.** One more Raft entry for such a request, and up to a round trip to the nearest follower.
- **Test.** `CatalogGateTest.leaderOfAGroupReportsAMissingNameOnlyWithAMajority`
- **Script.** `system-tests/cases/security/record_2_repeated_deletion_needs_no_majority.py`
