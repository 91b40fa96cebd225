# snapshot-2: a deletion of snapshots destroys those that it excludes

Status: fixed

- **Found by** a model tester of snapshots. Kind: lost data. It needs no fault.
- **How it showed.** `DELETE /_snapshot/deleted/*,-orders` and `DELETE /_snapshot/backups/*,-UUID` answered 200 and removed the excluded snapshot. `GET` and a restore selected in the same way.
- **Cause.** A snapshot has two names. `SnapshotEndpoints.selectByName` applied the expression to the first, and then added every snapshot whose second name was written out.
- **Fix.** The last part that matches either name decides (`NameExpression.selectsMatching`). A wildcard matches the name of what was deleted too, so that `*,-*-prod` protects something.
- **Rejected.** Wildcards over a `uuid`: `a*` would select a sixteenth of all snapshots at random.
- **Script.** `system-tests/cases/snapshots/snapshot_2_purge_ignores_exclusion.py`
