# keys-2: a lagging follower answers 404 to the revocation of a valid key

Status: fixed

- **Found by** a model tester of access control. 034bf420 has it too.
- **Kind.** Wrong answer. Trigger: plain use.
- **How it showed.** A key was created on home and at once deleted on east. East answered 404, which a client takes for a completed revocation. The key stayed valid.
- **Cause.** The follower looked the name up in its own catalog. It answers 403 only for what it has mirrored.
- **Fix.** After such a 404, `CatalogGate.deleteOnFollower` waits until the leader has confirmed the catalog, and runs the request again.
- **Same mistake.** The deletion of an index, stream, alias, template or policy. The fix covers them.
- **Cost.** On a follower, the deletion of a missing name takes a round trip to the leader, and gets 503 after 10 s while no leader answers.
- **Test.** `CatalogGateTest.followerRepeatsTheDeletionOfAMissingNameInAConfirmedCatalog` and
  `system-tests/cases/security/keys_2_lagging_follower_answers_404_to_deletion.py`.
