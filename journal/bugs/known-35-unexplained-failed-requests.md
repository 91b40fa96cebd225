# known-35: a rollover of an existing stream gets 400 "not a data stream", and three other unexplained failures

Status: fixed

- **Found by** a model's reading of the journal, which had four failures that were each seen once. Kind: failed requests. Only the first proved to be a bug.
- **How it showed.** In a recorded history with failovers, six rollovers of existing streams got 400. It repeats every time on a follower that has not yet heard of the stream, which a former leader is after its return.
- **Cause.** The endpoint answered from the follower's catalog, without asking whether that was current.
- **Fix.** A follower answers the rollover of a name that it lacks only once its leader has confirmed its catalog, as it does for deletions. Otherwise the request gets 503 after 10 s.
- **Tests.** `CatalogGateTest`, and `system-tests/cases/catalog/known_35_lagging_follower_denies_stream.py`.

## The other three

| Failure | Finding |
|---|---|
| 30 bulks had items with 503 at three times the capacity | A refusal that follows an attempt without an answer is [a 503 by design](../overload.md#choices), because that attempt may be stored. It repeated for 0.15% of the items in [another run](known-34-overload-with-zgc-causes-elections.md), whose bulks took up to 33 s. By reading, a write that has waited for half of its timeout of 60 s is asked for again, and that can meet a full queue |
| A node counted as down during the final sealing | No logs were kept. The node had one core and G1, and a pause of over 2 s counts as a failure by design. Not reproduced |
| A Raft leader's hung disk failed 212 searches | The JVMs were cold and saturated, and the new leader took 2.2 s after 3 s without commits. A node answers 503 after 4 s without its controllers, so the refusals were correct |
