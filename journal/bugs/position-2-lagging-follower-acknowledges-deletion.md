# position-2: a lagging follower acknowledges the deletion of an index that stays

Status: fixed

- **Found by** a model tester of [keys-2](keys-2-lagging-follower-answers-404-to-deletion.md), of which it is the remainder. 034bf420 has it too.
- **Kind.** Wrong answer. Trigger: plain use.
- **Promise.** A follower answers 403 to a change of what it mirrors, and 404 to a deletion only once the leader has confirmed its catalog.
- **How it shows.** An index is created on home. `DELETE /INDEX?ignore_unavailable=true` on east answers 200 with `"acknowledged": true`, and the index stays
  in both regions. Likewise, a `remove` action of `POST /_aliases` gets 404 for an alias that home has acknowledged.
- **Cause.** `CatalogGate.deleteOnFollower` waits for the leader's confirmation only after a 404, and only for the method `DELETE`.
- **Fix.** A deletion with `ignore_unavailable` or a wildcard first waits for the confirmation, and so does a 404 of `POST /_aliases`. Updates of settings and mappings are
  unchanged: their 404 acknowledges nothing, and a cut-off follower must be able to change its replica counts by wildcard.
- **Cost.** On a follower that reaches no leader, such a deletion gets 503 even for a local index. Its exact name still works.
- **Script.** `system-tests/cases/catalog/position_2_lagging_follower_acknowledges_deletion.py`
