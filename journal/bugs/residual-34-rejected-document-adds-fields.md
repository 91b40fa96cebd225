# residual-34: a rejected document can still add its fields to the mapping

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs. A unit test of the controller showed it; it was not run on real processes.
- **Conditions.** After the document's mapping update, another shard has given one of its fields another type, or the stream has rolled
  over, or the primary has changed. docs/mappings.md states this limit.
- **Cause.** The mapping and the shard's log do not commit together.
- **Remains from** [writes-16](writes-16-rejected-document-adds-fields.md).
- **Failed attempt.** The controller refused a dynamic update as a whole if one of its fields had another type. A shard sends its whole mapping, so that
  caused [regioncheck-1](regioncheck-1-new-fields-refused-after-failover.md), which was worse, and it was undone. Comparing only the added fields was not tried.
- **Related.** A rollover or a change of primary is [plain-2](plain-2-rejected-retry-leaves-fields.md).
