# frozen-3: `data_retention` ignores the pause of retention

Status: fixed

- **Found by** a model tester of following and failover, and at its second site by another one, as lead-7. Kind: lost data.
- **Promise.** After a boot, or a promotion outside a group, a leader deletes nothing while another cluster may hold a longer retention (lifecycle.md).
- **How it shows.** An isolated leader extends a stream from 30 s to 30 days, and dies. Its successor deletes the generation after 30 s, and 0 of 100 events remain. A leader that is restored from a backup does the same.
- **Cause.** `LifecyclePolicies` paused only stored policies. A built-in `_retention:` policy cannot change, but an index can be given another one.
- **Fix.** An index with a built-in policy is paused unless it was created, or a user has named its policy, since the doubt began. The gauge counts such policies.
  `_ilm/explain` no longer advises putting a built-in policy, which gets 400.
- **Rejected.** Resuming at a `PUT` of the template. Shippers put templates when they start, and a template says nothing about the existing indices.
- **Cost.** Such indices stay until every cluster has reported, their policy is named again, or the loss is accepted.
- **Test.** `DataRetentionTest`.
- **Scripts.** `system-tests/cases/catalog/frozen_3_*.py`
