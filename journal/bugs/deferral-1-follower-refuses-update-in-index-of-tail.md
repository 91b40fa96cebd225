# deferral-1: after a failover, a follower answers 400 to an update in a backing index that only the former leader has

Status: fixed

- **Found by** a model tester of the fix of [trace-6](trace-6-update-creates-index-of-tail.md). Kind: wrong answer, which loses the update. Trigger: a region
  failover just after a rollover, and a client that writes to the third region. 034bf420 has it too.
- **Promise.** Until the tail is merged, an update that is no upsert waits if its document is absent, and then runs or gets 503. A follower returns the
  leader's answer (documents.md).
- **How it shows.** The update of an event, in the backing index that its 201 named, gets 400 `invalid_index_name_exception`, which no client retries. So
  does a write with `if_seq_no`. On the new leader the same update waits, and gets 200.
- **Cause.** `WriteTarget.shouldBeCreated` spares a backing index only on the leader. A follower tries to create it, and its controller refuses the
  name, so the item neither waits nor is forwarded.
- **Fix.** While a former leader is awaited, no cluster creates a backing index for an item.
- **Cost.** None.
- **Script.** `system-tests/cases/merge/deferral_1_follower_refuses_update_in_index_of_tail.py`
