# types-2: the pages of a `composite` skip or repeat large integers beside a `double`

Status: fixed

- **Found by** a model tester of searches and faults. Kind: wrong answer. Trigger: plain use, a `long` above 2^53 in a target that also maps the field as `double` or `unsigned_long`.
- **Promise.** Values of different numeric types compare exactly (search.md), and `after_key` leads to the next page (aggregations.md).
- **How it shows.** The key 1799020800123456768 is shown as `1.7990208001234568E18`. The next ascending page skips the bucket 1799020800123456769, and descending
  pages repeat without end. `include` with such a key matches nothing.
- **Cause.** `TermsAggregation.widenKey` shows a long that a double holds exactly as that double, and `FieldSource.parseKey` reads its shortest decimal as another long.
- **Fix.** `parseKey` reads digits exactly and any other notation as a double, whatever the shard's type is.
- **Script.** `system-tests/cases/search/types_2_composite_pages_of_large_integers.py`
