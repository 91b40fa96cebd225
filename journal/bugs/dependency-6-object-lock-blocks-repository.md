# dependency-6: a bucket with Object Lock discards the second snapshot and refuses all later ones

Status: fixed

- **Found by** a model tester of libraries and services. Kind: no backup. It needs no fault.
- **Cause.** An attempt failed if it could not delete the previous catalog. The removal that followed needed the same deletion, and was repeated for ever. A key that may not delete had the same effect.
- **Fix.** Earlier catalogs are deleted if possible, since only the highest counts. A removal that has stored its catalog and then fails writes no further one, and any operation replaces it.
  That one takes over its attempt number, and so ends with a scan that deletes what is left. The replacement needs 0.4.1 on every node of the cluster, because a node of 0.4.0 writes a catalog in every attempt.
- **Rejected.** Ending a removal at a denial. Servers name a lock differently, and nothing would delete the objects once it has expired.
- **Tests.** `RepositoryAttemptTest.bucketThatRefusesDeletionsStillTakesSnapshots`. The random test in that class now also replaces failing removals.
- **Script.** `system-tests/cases/snapshots/dependency_6_object_lock_blocks_repository.py`
