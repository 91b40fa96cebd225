# residual-34: a rejected document can still add its fields to the mapping

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** After the document's mapping update, another shard has given one of its fields another type, or the stream has rolled
  over, or the primary has changed. docs/mappings.md states this limit.
- **Cause.** The mapping and the shard's log do not commit together.
- **Remains from** [writes-16](writes-16-rejected-document-adds-fields.md).
