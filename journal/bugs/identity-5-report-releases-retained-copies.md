# identity-5: one follower's report removes the copies of a deleted index whose tail another follower needs

Status: fixed

- **Found by** a model's reading of the triggers of [horizon-1](horizon-1-deleted-generation-loses-tail.md), and shown on real processes. Kind: lost data.
- **Trigger.** A leader deletes an index while one follower is cut off. The leader or its other follower then restarts. The first follower is promoted and writes in the index.
- **How it showed.** The index stayed without the former leader's last writes, and reads were complete.
- **Cause.** `CatalogAdoption` released every retained index before it merged any member's catalog, and each boot causes such a merge.
- **Fix.** It releases only those that the member could bring back, because it has seen a later branch or holds another copy. The merge treats the others as absent.
- **What remains.** See [the limits of retained deletions](../limits-of-index-identity.md).
- **Test.** `RetainedDeletionsTest.reportOfAnotherMemberKeepsTheCopies`, and `system-tests/cases/catalog/identity_5_report_releases_retained_copies.py`
