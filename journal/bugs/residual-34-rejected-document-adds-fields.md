# residual-34: a rejected document can still add its fields to the mapping

Status: fixed

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs. Its test reproduces it.
- **Conditions.** After the document's mapping update, another shard has given one of its fields another type, or the stream has rolled
  over, or the primary has changed. docs/mappings.md states this limit.
- **Cause.** The mapping and the shard's log do not commit together.
- **Remains from** [writes-16](writes-16-rejected-document-adds-fields.md).
- **Fix.** From feature level 3 the controller refuses a dynamic update as a whole if one of its fields already has another type. The
  primary validates its documents against the new mapping, and asks again for the fields of those that it accepts.
- **Not covered.** A rollover or a change of primary is [plain-2](plain-2-rejected-retry-leaves-fields.md).
- **Cost.** One more round trip to the controller when two shards disagree on a type.
- **Test.** `DynamicMappingUpdateTest`.
