# types-1: `cardinality` counts a value twice beside an `unsigned_long`

Status: fixed

- **Found by** a model tester of searches and faults. Kind: wrong answer. Trigger: plain use, a template that changes a field from `long` to `unsigned_long`.
- **Promise.** Values of different numeric types compare exactly, and `cardinality` is exact up to 8,192 values (search.md).
- **How it shows.** Both generations hold 1, 2 and 3. `terms` has three buckets, and `cardinality` answers 6. A `double` generation has the same effect.
- **Cause.** The aggregator hashes the stored value, which for an `unsigned_long` is the value less 2^63.
- **Fix.** An `unsigned_long` is decoded before it is hashed.
- **Script.** `system-tests/cases/search/types_1_cardinality_counts_unsigned_twice.py`
