# writes-16: a create that loses a race gets 409 and still adds its fields

Status: fixed

- **Found by** a model tester of the write path.
- **How it showed.** Four clients created one id at once, each with a new field. All 30 rejected documents added their field.
- **Cause.** The primary released the writer while a mapping update committed, so another write could take the id before the second
  validation.
- **Fix.** A shard has one dynamic mapping update at a time. Until its write has been validated again, `PrimaryWrites` holds back the
  writes that need another update or name one of its ids. Other writes continue.
- **Same mistake.** Conditional writes are covered by their id. A document can still be rejected after its fields were added if another
  shard has meanwhile given one of them another type, or after a rollover or a change of primary. Preventing that needs the mapping and the
  shard's log to commit together; mappings.md lists it.
- **Cost.** A shard's mapping updates run in sequence. While the controllers are down, a write to an id that waits for one waits too.
- **Test.** `DataNodeTest.writeToAnIdWaitsForTheMappingUpdateOfThatId`.
