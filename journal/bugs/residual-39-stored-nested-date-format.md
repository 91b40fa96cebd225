# residual-39: a stored date `format` with thousands of nested sections fails every write and query of its field

Status: suspected

- **Kind.** Outage. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** An earlier release accepted the mapping.
- **Cause.** Stored mappings skip `DateFormat.checkNesting` so that they stay readable, and the JDK's formatter recurses once per section.
- **Remains from** [memory-16](memory-16-nested-date-format.md).
