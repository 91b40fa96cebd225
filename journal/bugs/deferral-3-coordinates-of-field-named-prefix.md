# deferral-3: `geo_distance` refuses an array of coordinates if its field is named `prefix` or `wildcard`

Status: fixed

- **Found by** a model tester of the fix of [oracle-2](oracle-2-numeric-pattern-is-respelled.md), which causes it. Kind: refusal. Trigger: plain use.
  034bf420 answers the query.
- **Promise.** Listed queries answer as OpenSearch does (search.md).
- **How it shows.** The point `[1.5, 2.5]` gets 400 with `failed to parse geo_point [["1.5","2.5"]]`. A point with `lat` and `lon` works.
- **Cause.** `NumericIds.isPattern` takes the field for a query, and replaces the numbers in its array by strings.
- **Fix.** A number in an array is no pattern, and the keys of a geo query are field names.
- **Cost.** None.
- **Script.** `system-tests/cases/search/deferral_3_coordinates_of_field_named_prefix.py`
