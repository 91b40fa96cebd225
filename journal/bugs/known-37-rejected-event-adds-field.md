# known-37: an event that gets 400 after a rollover has added its field to the previous generation

Status: open

- **Found by** a model's reading of the fixed bugs, and shown by a model tester who followed up the leads of others.
- **Kind.** Wrong answer of `_mapping`, in plain use. No document is affected. [plain-2](plain-2-rejected-retry-leaves-fields.md) had withdrawn the promise, and has the options.
- **How it shows.** A stream rolls over to a strict template while events with ids and new fields arrive. Of 556 rejected events, 23 had added their field.
- **Cause.** The mapping and the shard's log do not commit together.
- **Not yet tried.** The one sound fix reserves the field, logs the write and then publishes the field, with recovery across primaries and regions.
- **Test.** `system-tests/cases/writes/known_37_rejected_event_adds_field.py`.
