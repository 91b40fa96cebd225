# residual-39: a stored date `format` with thousands of nested sections fails every write and query of its field

Status: fixed

- **Found by** a model's reading of [memory-16](memory-16-nested-date-format.md).
- **How it showed.** 034bf420 accepted a format with 7,500 nested sections. After the upgrade, a write got 503 and a search 500.
- **Cause.** Stored mappings skip `DateFormat.checkNesting` so that they stay readable, and the JDK's formatter recurses once per section.
- **Fix.** `LargeStackSyntax` parses and prints such a format on a thread whose stack fits its depth.
- **Rejected.** Refusing the values would make logged records impossible to index.
- **Cost.** One thread start per value, only for a stored format of over 64 levels.
- **Tests.** `system-tests/cases/memory/residual_39_stored_nested_date_format.py`, `LargeStackSyntaxTest`.
