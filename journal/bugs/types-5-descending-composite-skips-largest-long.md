# types-5: a descending `composite` skips the bucket 2^63 - 1

Status: fixed

- **Found by** a model tester, who checked the fix of [types-2](types-2-composite-pages-of-large-integers.md). Kind: wrong answer. Trigger: the values 2^63 - 1 and 2^63 in a target with an `unsigned_long` and another numeric type.
- **Promise.** Values of different numeric types compare exactly (search.md), and `after_key` leads to the next page (aggregations.md).
- **How it shows.** The page after the bucket 2^63 lacks the bucket 2^63 - 1. `include` with the former key selects both.
- **Cause.** That key is shown as a double, and `Values.compare` converts it to a long, which saturates.
- **Fix.** `parseKey` reads the double 2^63 as that integer, unless every mapping is floating point.
- **Script.** `system-tests/cases/search/types_5_descending_composite_skips_largest_long.py`
