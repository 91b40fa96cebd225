# sequel-3: one corrupt catalog lists deleted snapshots as `SUCCESS` again

Status: fixed

- **Found by** a model tester of snapshots, and reproduced in a test of the repository. Kind: wrong answer. It takes an adoption and one corrupt object.
- **Cause.** An adopter deletes the roots of a former directory and leaves its catalog. Once its own catalog is rebuilt, nothing records the adoption. Only the cluster's original directory was then compared with its roots, and only by that cluster.
- **Fix.** A snapshot of any other directory is listed only while its root exists.
- **Cost.** One more listing per directory. Another cluster's snapshot whose root is lost is omitted, instead of failing its restore. That cluster itself still lists it.
- **Test.** `RepositoryAttemptTest.corruptCatalogRevivesNoSnapshotThatAnAdopterHasDeleted`
