# types-6: a `composite` repeats a large `double` whose `after_key` has no exponent

Status: fixed

- **Found by** a model tester, who checked the fix of [types-2](types-2-composite-pages-of-large-integers.md), which introduced it. Kind: wrong answer. Trigger: a `double` above 2^53, and a client that respells numbers.
- **Promise.** `after_key` leads to the next page (aggregations.md).
- **How it shows.** JavaScript writes the key `1.7990208001234568E18` as `1799020800123456800`. The descending page after it starts with the same bucket.
- **Cause.** `FieldSource.parseKey` reads digits as an exact integer, also if every generation maps the field as `double`.
- **Fix.** If every mapping of the field is floating point, any notation is read as a double.
- **Cost.** Beside an integer mapping, a client must return a key above 2^53 as it was written.
- **Script.** `system-tests/cases/search/types_6_composite_repeats_double_without_exponent.py`
