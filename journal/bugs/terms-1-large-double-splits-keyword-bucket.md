# terms-1: a number from 2^63 to 2^64 gets two buckets across `double` and `keyword`

Status: open

- **Found by** a model tester of the fixes of searches, on real processes. Kind: wrong answer, with differing mappings. The fix of lead-12 caused it.
- **How it shows.** 12345678901234567000 is a `double` in one index and a `keyword` in another. `terms` had one bucket on 0.4.0, and now has a second with the key 12345678901234567168. `cardinality` counts both.
- **Cause, by reading.** `Values.formatKey` spells such a double exactly, as it does below 2^63, instead of by its shortest digits.
- **Not yet tried.** Deciding whether this is the cost of matching `unsigned_long` keys. By reading, nodes of the two releases also send different types for one key during an upgrade.
- **Test.** `system-tests/cases/search/terms_1_large_double_splits_keyword_bucket.py`.
