# undelete-5: every snapshot fails while an alias has `is_write_index`

Status: fixed

- **Found by** a model tester of undelete and snapshots. Kind: no backup. It needs no fault.
- **Promise.** A snapshot has the selected indices with their aliases (snapshots.md).
- **How it shows.** Once any alias has a member with `is_write_index`, each snapshot gets 503 with `Cannot deserialize value of type java.lang.String[]`.
- **Cause.** Such an alias is stored as a JSON object. `StoredSnapshot.create` parses every alias as an array by itself.
- **Fix.** It uses `Aliases.listTargets`.
- **Script.** `system-tests/cases/snapshots/undelete_5_write_alias_fails_every_snapshot.py`
