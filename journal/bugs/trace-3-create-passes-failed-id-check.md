# trace-3: a bulk's create gets 503 from an id check, while a later create of its id is stored

Status: fixed

- **Found by** a model tester of client histories. Kind: broken order. Trigger: an old generation has no primary, and a bulk creates one id with two
  timestamps. 034bf420 has it too.
- **Promise.** Items with the same id run in request order: if one gets 503, the later ones get 503 too (documents.md).
- **How it shows.** The items get 503 and 201. Without the fault they get 201 and 409, so the stream keeps the wrong one of the two events.
- **Cause.** Only the first item's timestamp is in the old generation's ranges. `WritePlan.listWrites` omits the items that a check has failed, but not
  their successors: `ItemOrder` runs only after the step's writes.
- **Same mistake, by reading.** A check that answers `tail_outstanding_exception`.
- **Fix.** `WritePlan.listWrites` applies `ItemOrder` to each batch after the checks. That covers a wait for a tail too.
- **Cost.** The later item gets 503.
- **Script.** `system-tests/cases/writes/trace_3_create_passes_failed_id_check.py`
