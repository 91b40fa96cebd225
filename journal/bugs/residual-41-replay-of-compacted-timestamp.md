# residual-41: a replay duplicates an event whose `@timestamp` was updated and compacted before 0.3.0

Status: open

- **Found by** the reading of the fix of [residual-29](residual-29-replay-of-updated-timestamp.md), and then shown on real processes. Kind: wrong answer.
- **Promise.** A replayed create is stored once while its event is retained.
- **Cause.** Outside the retry window, a create is checked only against the generations whose time ranges contain its timestamp. If 0.2.0 compacted the original version before it computed those, nothing stores that timestamp.
- **Not built.** Checking every create with an id against every generation from before feature level 3 would find it. That costs each such create one lookup per old generation until retention has deleted them.
- **Script.** `system-tests/cases/merge/residual_41_replay_of_compacted_timestamp.py`
