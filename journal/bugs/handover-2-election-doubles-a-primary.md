# handover-2: an election gives a write primary a second replica set

Status: fixed

- **Found by** a model, in a run of 39 home nodes at 300,000 events/s. Kind: stall. Trigger: a primary fails, and one of its backups leads another set.
- **How it showed.** After a zone's loss, one node of two cores led two sets. Its writes waited 0.6 to 0.9 s for a worker for 20 s, some got 429, and bulks took up to 11 s. Nodes that had inherited unsealed generations also built their columns and sealed them.
- **Cause.** `Allocator.selectSuccessor` ranked voters by health, age and power, and then by a hash. It did not know their other sets.
- **Fix.** It prefers the voter that leads the fewest sets, by load. `WriteLoad` records the choice, so that the set's other shards follow it and the next set sees it. Write shards are decided first, and unsealed generations then avoid the busy primaries.
- **Rejected.** The same for frozen generations, whose thousands of elections should stay spread over both survivors.
- **Cost.** Load ranks before power, so a weaker voter can win. The gain has not been measured on real nodes.
- **Test.** `SuccessorSelectionTest`.
