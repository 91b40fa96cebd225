# mapping-1: an invalid `null_value` makes a field reject nulls

Status: fixed

- **Found by** a model tester of searches, mappings and clients.
- **Promise.** Listed types and parameters follow OpenSearch.
- **How it shows.** With the `null_value` "NULL" on a `date` or `ip`, a document with a null gets 400. OpenSearch 3.5 answers 201.
  Release 034bf420 has it too.
- **Cause.** `ValueConverter` blamed the document for a substitute that it could not parse.
- **Fix.** The null indexes nothing, except that a stream still needs a valid `@timestamp`. Copies of every release already skip such a value.
- **Cost.** No cost. OpenSearch refuses such a mapping for a number or boolean, which Convoy still accepts.
- **Script.** `system-tests/cases/writes/mapping_1_invalid_null_value_rejects_nulls.py`
