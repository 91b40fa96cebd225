# freeze-1: a merge never ends if its index freezes again before each retry

Status: suspected

- **Found by** the simulator at f71d8eab: seed 141003300 of the default mode, and seed 143000263 of `--freeze`. Both fail `LIVENESS`, and no checker of data. Seed 144004900 does so at 87341596.
- **Trace.** A merge writes to a frozen generation, is refused, and thereby unfreezes it. It tries again after 2 s. Both runs have a `cluster.generation.freeze_delay` of 1 s, so the index has frozen again by then.
  This repeats without end, and each round starts a term in every region.
- **Scope.** By reading, it needs a delay below the retry interval. The default is 10 minutes. It has not been shown on real processes.
- **Fix to try.** Let the merge wait for the writer that it has requested, or freeze no index that a merge needs. A higher minimum of the delay would hide it.
- **Related.** On [320 nodes](../where-the-time-goes.md), `_forcemerge` of generations that were freezing reported failed shards, and succeeded when it was repeated.
