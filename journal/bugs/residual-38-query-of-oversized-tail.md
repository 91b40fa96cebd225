# residual-38: a query over hundreds of fields of an oversized document from an earlier release can run out of memory

Status: suspected

- **Kind.** Crash. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** An earlier release logged a document above today's limit on indexed bytes, and that tail is not yet flushed.
- **Cause.** A flush builds the columns a few fields at a time, but a query holds the columns of all its fields.
- **Remains from** [memory-6](memory-6-many-values-in-multi-fields.md).
