# freeze-1: a merge never ends if its index freezes again before each retry

Status: fixed

- **Found by** the simulator at f71d8eab: seed 141003300 of the default mode, and seed 143000263 of `--freeze`. Both fail `LIVENESS`, and no checker of data. Seed 144004900 does so at 87341596.
- **Trace.** The import of a member's tail ends with `RemovalScan`, which looks ids up in the generations that hold the survivors. The lookup asked for a writer, was refused, and thereby unfroze
  the generation. With a `cluster.generation.freeze_delay` of 1 s, that had frozen again before the retry 2 s later. Each round started a term in every region.
- **Cause.** The first guess was a write to the frozen index. The step only reads. A removal of duplicates stops all freezing, and an import stops that of its own index, so this lookup was the one
  step of a merge that could lose its writer. It needs an import while reads are complete, as after `accept_loss`.
- **Fix.** The lookup reads a frozen log as it is, like that of `ConflictErasure`. The request carries the sender's state version, and a record that arrives later could also have followed a lookup on the writer.
  Waiting for the writer would have kept an unfreeze in three regions for each lookup.
- **Tests.** `DuplicateRemovalTest.removalScanFindsTheSurvivorInAFrozenGenerationWithoutAWriter`. The three seeds pass with this change alone.
- **Related.** On [320 nodes](../where-the-time-goes.md), `_forcemerge` of generations that were freezing reported failed shards. A reset that met the closing of its index, and an upload that met the new term of an unfreeze,
  counted as failures. Both now wait and repeat (`FrozenGenerationTest.forceMergeOfFreezingGenerationsReportsNoFailedShard`).
