# terms-1: a number from 2^63 to 2^64 gets two buckets across `double` and `keyword`

Status: fixed

- **Found by** a model tester of the fixes of searches, on real processes. Kind: wrong answer, with differing mappings. The fix of lead-12 caused it.
- **How it shows.** 12345678901234567000 is a `double` in one index and a `keyword` in another. `terms` had one bucket on 0.4.0, and now has a second with the key 12345678901234567168. `cardinality` counts both.
- **Cause.** `Values.formatKey` spells such a double exactly, as it does below 2^63, instead of by its shortest digits.
- **Same mistake.** A `float` and `collapse` had it too. During an upgrade, nodes of the two releases sent different types for one key of a plain `double`.
- **Fix.** Such a double takes the form of an `unsigned_long` only if a mapping of the target has that type. Every other search has the keys of 0.4.0, except for 2^63 itself.
- **Cost.** With all three types in one target, the keyword must have the double's exact digits, because numbers compare exactly.
- **Tests.** `GenerationIndependenceTest`, and `system-tests/cases/search/terms_1_large_double_splits_keyword_bucket.py`.
