# plain-2: a document that is rejected after a rollover or a change of primary has added its fields

Status: dismissed

- **Kind.** Wrong answer of `_mapping`. No document is affected. Found by a model's reading of the fixed bugs. 034bf420 has it too.
- **How it shows.** A stream rolls over to a strict template while events with ids and new fields arrive. Some get 400 from the new generation, and
  the previous one maps their fields. A change of primary, or an explicit mapping update at that moment, was not run.
- **Cause.** The mapping and the shard's log do not commit together.
- **Decision.** The promise is withdrawn for these cases, and [Mappings](../../docs/mappings.md) states them. An unused field changes no document, which does not justify a two-phase commit.
- **Options.** The field must commit first, or two shards could log it with different types. That leaves three ways:
  - Remove the field afterwards. Other shards and followers may already have logged it, and mappings only grow.
  - Never reject a write whose fields have committed. The previous generation may already have answered another attempt that it lacks the id, so the
    event could be stored twice. A new primary may have acknowledged another create of that id.
  - Reserve the field, log the write, and then publish the field. That is a new two-phase commit, with recovery across primaries and regions.

  Skipping updates of a rolled-over index only narrows the interval.
- **Remains from** [residual-34](residual-34-rejected-document-adds-fields.md).
- **Second reading.** A model finds no proof here. The first two ways are unsound, but the reservation would work, so a fix is possible and not built.
