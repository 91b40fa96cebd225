# known-37: an event that gets 400 after a rollover has added its field to the previous generation

Status: fixed

- **Found by** a model's reading of the fixed bugs, and shown by a model tester who followed up the leads of others.
- **Kind.** Wrong answer of `_mapping`, in plain use. No document is affected. [plain-2](plain-2-rejected-retry-leaves-fields.md) had withdrawn the promise, and has the options.
- **How it showed.** A stream rolls over to a strict template while events with ids and new fields arrive. Of 556 rejected events, 23 had added their field.
- **Cause.** The primary validates a write again once its fields have committed. If it had learned of the rollover by then, it sent the event on to the next generation.
- **Fix.** A write whose mapping update began before the primary knew of the rollover stays in that generation (`WriteAdmission.EarlierUpdate`). plain-2 had rejected this, because the generation may
  already have denied having the id. The primary therefore answers no id check, and no barrier for the report of its time ranges, until that write is validated again. To every other request it then looks like one slow validation.
- **Rejected.** Reserving the field, logging the write and then publishing the field. It would add a second catalog commit to every new field, and recovery across primaries and regions.
- **Cost.** Creates with an id wait for one catalog commit if a rollover meets a dynamic mapping update of their shard.
- **What remains.** The write must be logged by the primary that added its fields. If that one fails or refuses it in that interval, and a rollover or another client's write then rejects the retry, the field stays unused.
  Only the reservation would end that. No node can report it: the next primary cannot tell such a field from one whose document is in another shard.
- **Tests.** `WriteAdmissionTest`, and `system-tests/cases/writes/known_37_rejected_event_adds_field.py`.
