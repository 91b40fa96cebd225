# shipper-4: a replay under a generated id stays duplicated if its tail arrives after `accept_loss`

Status: open

- **Found by** the reading of the fix of [shipper-3](shipper-3-replay-of-generated-id.md), and then shown on real processes. Kind: wrong answer.
- **Promise.** When a former leader returns, tail recovery removes the earlier copy of a replayed event (exactly-once.md).
- **Trigger.** Events without ids are read from a leader that is cut off, and created on its successor with their `_id`. The loss of that leader is accepted, and it returns after all.
- **Cause.** `accept_loss` ends the wait of such a create, and `DuplicateRemoval` skips the ids that a shard has generated itself. By reading, both copies also stay if the successor knows neither the event's generation nor its incarnation.
- **Not built.** Looking up every generated id of a tail in the later generations would slow the usual merge, which has no client ids. The removal could instead start from the later generations' explicit ids that parse as generated ones.
- **Script.** `system-tests/cases/merge/shipper_4_replay_of_generated_id_after_accepted_loss.py`
