# seeds-2: a deletion that arrives after `accept_loss` does not remove documents that were joined into another index

Status: fixed

- **Found by** a model that fixed simulator-2, and shown on real processes.
- **Kind.** An acknowledged deletion is undone. Trigger: that of simulator-2, and a former leader that returns after `accept_loss`.
- **How it shows.** East joins west's copy of `orders` into its own after `accept_loss`. Home returns with the tombstone, and the documents stay.
- **Cause.** `accept_loss` gives up the former leader's changes, so the join must start. Late changes are still merged, but a join cannot be undone.
  From the code, the same holds for a tombstone of an epoch that the leader has not heard of.
- **After `force`.** Seed 60440155 of the simulator fails at c3977071 with a second trigger, which was not run on real processes. Home is promoted by force, and then acknowledges a deletion alone. East and west
  keep the group and elect east. An elected leader assumes that it has every acknowledged change, so `DeferredJoins` does not wait, and east joins west's copy before home's tombstone arrives.
  Deferring the join after every election until the former leader reports might fix this trigger. That was not tried, and would hide those documents during an ordinary outage.
- **Failed attempt.** The tombstone also marked a joined hidden index. After the check for later writes, the join ran once more and removed each document whose
  origins equalled those in the hidden index. That deleted home's documents, but lost a confirmed write. Before home returned, a client sent east a `create` with the
  id and source of one of them, and got 409, which means stored. That create follows the deletion, and its document was gone.
- **Why the stored state cannot decide.** A complete leader logs nothing for a 409: the shard's checkpoint and digest were equal before and after it. So one state
  stands for a history in which the document must go, and for one in which it must stay.
- **Not tried.** Logging every such 409 in a merged index, from the join on. The removal would also have to be undone if a late tail then shows a write in the
  hidden index, or an update there would leave only its own fields.
- **Simulator.** Seed 70006705 shows the trigger with `accept_loss` at 0d6ab027.
- **Fix.** The join no longer starts. If a leader whose loss was accepted could have deleted one of the two indices, the adopted one gets a recovered name (`IndexMerges.mayLackDeletion`), and a late
  tombstone deletes it like any index. That leader's own report is exempt, because it brings the tombstones. `DeferredJoinTest` covers both the deferred join and the later adoption.
- **Cost.** After `accept_loss`, such documents are in `NAME-recovered-...`. The trigger with `force` is a limit of `force`: the group cannot know that a forced leader exists.
- **Script.** `system-tests/cases/catalog/seeds_2_deletion_after_accepted_loss_misses_joined_index.py`
