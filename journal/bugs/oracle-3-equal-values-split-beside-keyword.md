# oracle-3: equal values are split between a keyword generation and one of another type

Status: fixed

- **Found by** a model tester of searches, mappings and clients.
- **Kind.** Wrong answer. Trigger: plain use, a template that changes a field to `keyword`.
- **Promise.** Beside a keyword, `terms`, `cardinality` and `collapse` compare numbers as text. `cardinality` is exact up to 8,192 values.
- **How it shows.** Both generations hold the same event. The `float` 0.1 gets the buckets `0.1` and `0.10000000149011612`, and the `double` 0.0005 gets
  `0.0005` and `5.0E-4`. Each has a cardinality of 2 and two collapsed hits. A `boolean` or `date` gets one bucket, but a cardinality of 2.
  Release 034bf420 has it too.
- **Cause.** `Values.decodeKey` widens a float, and `RenderedFields.convertToKeyword` and `Values.formatKey` use `Double.toString`.
  `CardinalityAggregation` hashes the stored integer of a boolean or date, where `terms` formats it.
- **Fix.** `KeywordText` converts keys for all three: the shortest plain decimal of the field's type, and the formatted boolean or date.
  Nodes must hash and group alike, so flag 8 of a search selects it on shards, from feature level 3.
- **Cost.** A keyword in Java's exponent notation, such as `5.0E-4`, no longer equals its number. A `float` is still widened if a third
  generation has another numeric type, since numbers compare exactly.
- **Test.** `GenerationIndependenceTest`.
- **Script.** `system-tests/cases/search/oracle_3_equal_values_split_beside_keyword.py`
