# types-7: two searches over unusual values omit results

Status: suspected

Each was seen once during the tests that found types-1 to types-6, and has no script yet.

- `collapse` with `search_after` loses a group whose value equals the sort's marker for a missing value, such as an `unsigned_long` of 0 in descending order.
- The `include` of a `terms` aggregation misses a date key if the generations of a stream have different formats.

A third difference from OpenSearch was not traced: `exists` also counts a text value that has no token.
