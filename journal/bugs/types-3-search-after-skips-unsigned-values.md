# types-3: `search_after` skips `unsigned_long` values near 2^63 beside a `long`

Status: open

- **Found by** a model tester of searches and faults. Kind: wrong answer. Trigger: plain use, the value 2^63 - 1 in a target that maps the field as both types.
- **Promise.** Values of different numeric types compare exactly, and `search_after` continues correctly (search.md).
- **How it shows.** The hit with 2^63 - 1 has the sort value `"9.223372036854776E18"`. The next page lacks the documents with 2^63, 2^63 + 1 and 2^63 + 2.
- **Likely cause.** `MissingMarkers.escapeValue` turns the largest long into a double. That was exact enough while no value lay between it and the next double.
- **Script.** `system-tests/cases/search/types_3_search_after_skips_unsigned_values.py`
