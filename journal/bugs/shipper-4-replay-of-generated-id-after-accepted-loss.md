# shipper-4: a replay under a generated id stays duplicated if its tail arrives after `accept_loss`

Status: fixed

- **Found by** the reading of the fix of [shipper-3](shipper-3-replay-of-generated-id.md), and then shown on real processes. Kind: wrong answer.
- **Promise.** When a former leader returns, tail recovery removes the earlier copy of a replayed event (exactly-once.md).
- **Trigger.** Events without ids are read from a leader that is cut off, and created on its successor with their `_id`. The loss of that leader is accepted, and it returns after all.
- **Cause.** `accept_loss` ends the wait of such a create, and `DuplicateRemoval` skips the ids that a shard has generated itself. By reading, both copies also stay if the successor knows neither the event's generation nor its incarnation.
- **Fix.** `accept_loss` sets `may_have_replayed_ids` on every generation, and an adoption on the adopted one. Those are the cases in which the create may not have waited.
  The removal looks up the generated ids of such a generation like client ids.
- **Cost.** The tail of such a generation takes one lookup per event and generation in its window, and a fence of the stream's creates. A usual failover adopts only the
  generations that were created within the follower's lag. Not measured.
- **Rejected.** Looking up the generated ids of every tail would add those lookups to each failover. Starting from the later generations' ids would scan all of their events.
- **Test.** `DuplicateRemovalTest.looksUpGeneratedIdsOnlyIfACreateMayHaveRepeatedThem`
- **Script.** `system-tests/cases/merge/shipper_4_replay_of_generated_id_after_accepted_loss.py`
