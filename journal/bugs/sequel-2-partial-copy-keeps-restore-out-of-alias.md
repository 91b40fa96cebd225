# sequel-2: a partial restore under its source's name keeps the full one out of the alias

Status: fixed

- **Found by** a model's reading, and reproduced on real processes. Kind: wrong answer, in plain use.
- **How it showed.** One generation of a deleted stream was restored under the stream's name. The full restore under another name succeeded, and the alias read only that generation.
- **Cause.** `IndexCopies.checkNoPartialCopy` took any stream of the source's name for the source, which lacks only what was deleted from it.
- **Fix.** The source is recognized by its UUIDs. A copy of that name may lack only generations before one that was deleted from it. Otherwise the restore is refused, as for any other partial copy.
- **Rejected.** Refusing beside every copy. After a recovery from a snapshot and one expiry, no renamed restore of that snapshot would pass.
- **Tests.** `RestoresTest.copyWithTheSourcesNameMayLackTheGenerationsThatWereDeletedFromIt`, and `system-tests/cases/snapshots/sequel_2_partial_copy_keeps_restore_out_of_alias.py`
