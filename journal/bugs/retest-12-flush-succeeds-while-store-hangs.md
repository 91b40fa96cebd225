# retest-12: `_flush` reports no failure while the store hangs

Status: dismissed

- **Suspected by** a model's reading of [sequel-4](sequel-4-flush-hides-failed-upload.md), and run by a model tester on real processes.
- **What happens.** With the store paused, `_flush` answers after 20 s with `failed: 0`, and `stored_checkpoint` stays behind.
- **Why it is no bug.** The manual promises only a wait of up to 20 s and the report of an error (object-store.md). Nothing relies on that answer: a deletion in the same state listed its snapshot as `IN_PROGRESS`,
  and a snapshot compares the stored commit itself. The response still does not tell a finished upload from a running one.
