# seeds-5: a rollover in a stalled transaction counts as an early deletion

Status: dismissed

- **Found by** `bin/simulate --seed 2820` at 4ea81271, which failed `NO_EARLY_DELETION`: a generation went after 258 of 3,828 ms. A model traced it. It is an error of the checker.
- **Trace.** Home's promotion rolls the generation over at 89.7 s, in a transaction that the simulator stalls until 114.1 s. Retention deletes it at 114.4 s, which is 24.7 s after the recorded rollover.
- **Cause.** The checker has always dated a rollover at its transaction, before the commit. It read the clock when the controller took the delta, which was the same moment until 3d7298da added the stalls.
- **Correction.** It takes the start of the batch, both for the rollover and for the deletion. Without a stall nothing changes, and a deletion in a stalled batch is judged more strictly.
- **What remains.** A stream takes events until its rollover commits, so those are kept for less than `min_age` by the duration of that commit. The minimum of 5 s counts from the transaction too.
  This matters only for a `min_age` of seconds. docs/lifecycle.md states it.
