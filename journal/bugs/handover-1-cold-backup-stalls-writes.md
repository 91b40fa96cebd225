# handover-1: a handover to a backup that has coordinated no bulk stalls writes

Status: fixed

- **Found by** a model tester of speed. Kind: stall. Trigger: a primary with 25,000 events/s on two cores fails or hands over, and its successor has coordinated no bulk.
- **How it showed.** Bulks took up to 3.5 s, for 10 s. No answer was wrong.
- **Cause.** The warm-up of a primary's code took its events only from coordinated bulks, and ended at the node's first write to itself. The successor validated the whole load in cold code, while it compiled that code, built columns and listed the store.
- **Fix.** `ReplicatedEventSampler` gives the warm-up a backup's own events. `TakeoverGrace` defers optional work, and the old primary nominates its successor without waiting for a tick. [Cold primaries](../cold-primaries.md#a-backup-that-coordinates-nothing) has each gain.
- **Rejected.** Synthetic events, which compile the branches of another schema.
- **Cost.** About 6 s of CPU time once in a backup's process. Merges and seals start up to 40 s later after a takeover.
- **Test.** `ReplicatedEventSamplerTest`, `TakeoverGraceTest` and `HandoverTest`. `benchmarks/latency/measure_replica_set.py --handover` measures the stall.
