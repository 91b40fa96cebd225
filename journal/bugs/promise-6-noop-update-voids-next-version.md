# promise-6: a merge counts a noop update as a version

Status: fixed

- **Found by** a model that checked a record of requests against the promises, on real processes. Kind: lost data.
- **How it showed.** After version 4 and an update that answered `noop`, a merge voided version 5 without a conflict entry, or made it get 409.
- **Cause.** A record named its updates, but not whether they had changed anything, and the join added 1 for any of them.
- **Fix.** The join compares the acknowledged versions in the record's [operation set](../operation-sets.md). A joiner's document, and a write that is ordered after a forgotten branch, keep their external version after a noop too.
- **Tests.** `VersionedMergeTest.noopRefusesNeitherTheNextVersionNorARepetition`, and `system-tests/cases/merge/promise_6_noop_update_voids_next_version.py`
