# deletable-2: a joiner's write is removed by a deletion that is older by the clock

Status: dismissed

- **Found by** `bin/simulate --local --seed 310001415` on 9377aa91, which failed `ACKNOWLEDGED_WRITES_SURVIVE`. A model tester traced it, and a model developer confirmed the trace. It is an error of the checker.
- **Trace.** There is no group yet. West leads epoch 2, unknown to the others, and deletes `local-0` at 47.8 s. East creates a local `local-0` at 66.6 s and writes to it. At 70.35 s home, the leader of epoch 1,
  adopts that index into its own. West's deletion then removes both.
- **Why that is right.** A leader stores a joiner's documents as its own writes, and a later leader's deletion removes every index of that name from earlier epochs. The checker accepted that for home's own writes.
  catalog.md now says that "earlier" does not depend on the clocks.
- **Correction.** `LocalDataChecker` took a joiner's write to enter the catalog only at that joiner's promotion. It now takes the epoch that first adopted the index, if that is lower, and only for writes from before the offer.
  With that, the seed passes on 9377aa91 with `--local` and `--reunions`. This accepts more histories, so the mutants of `LocalDataMutationTest` were run again.
- **Review.** A model that did not write the correction confirmed it. The epoch is recorded only when a leader commits the joiner's index as its own, and it excuses no deletion by an earlier leader or a follower.
  On 9377aa91 it saw the seed fail in both modes without the correction, and pass with it.
