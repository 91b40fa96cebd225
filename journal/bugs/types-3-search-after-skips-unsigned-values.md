# types-3: `search_after` skips `unsigned_long` values near 2^63 beside a `long`

Status: fixed

- **Found by** a model tester of searches and faults. Kind: wrong answer. Trigger: plain use, the value 2^63 - 1 in a target that maps the field as both types.
- **Promise.** Values of different numeric types compare exactly, and `search_after` continues correctly (search.md).
- **How it shows.** The hit with 2^63 - 1 has the sort value `"9.223372036854776E18"`. The next page lacks the documents with 2^63, 2^63 + 1 and 2^63 + 2.
- **Cause.** `MissingMarkers.escapeValue` turns the largest long into a double. That was exact enough while no value lay between it and the next double.
- **Fix.** Beside an `unsigned_long` the largest long is not escaped, and every mapping reads the digits of `search_after` exactly.
- **Cost.** If a `long` field gains that type between two pages, and the first ended among documents without a value, those are repeated.
- **Script.** `system-tests/cases/search/types_3_search_after_skips_unsigned_values.py`
