# residual-16: an event that an isolated node takes after a rollover is deleted up to 4 s early

Status: fixed

- **Kind.** Lost data. Found by a model's reading of the fixed bugs. Its test reproduces it.
- **Conditions.** The only voter of a write index is isolated, and the stream rolls over. With a `min_age` below 4 s, the generation can be
  deleted before the node acknowledges its last event.
- **Cause.** The node takes events until its catalog lease ends, and `min_age` counts from the rollover.
- **Remains from** [history-4](history-4-retention-deletes-isolated-generation.md).
- **Fix.** Retention keeps a rolled-over generation for at least the catalog lease and one second, so no event is acknowledged into a
  deleted generation. Above that, `min_age` counts from the rollover, as documented.
- **Same mistake.** A plain index takes writes until its deletion by definition. `UnfencedLeaders` covers a leader that no lease stops.
- **Cost.** A `min_age` below 5 s acts as 5 s for backing indices.
- **Test.** `RetentionTest.generationOutlastsTheCatalogLeaseOfAnIsolatedVoter`.
