# probe-3: after the upgrade, a query string misses a stored `EST` in July, and its negation deletes that document

Status: fixed

- **Found by** a model tester of the fix of [input-5](input-5-standard-time-name-in-summer.md), which introduced it. Kind: wrong answer and lost data. It needs no fault.
- **Promise.** A zone name that does not fit its date gets 400, and "stored documents keep their meaning" (CHANGELOG.md).
- **How it shows.** 43a9ebe2 stores `2024-07-15 10:00 EST`, and the query string `due:"2024-07-15 10:00 EST"` finds it. After the upgrade that query gets 200 without a hit, and
  `_delete_by_query` with its negation deletes the document that it names. A `multi_match` without fields and a lenient range miss it too. `term`, and a range that is not lenient, get 400.
- **Cause.** Queries parse by `ZoneNameRule.EXACT`. A query string without `fields` is lenient, also for a named field, so it takes the refused date for a value that no document can have.
- **Related, seen once.** A stored mapping with such a date as its `null_value` made each document with a null in that field get 400.
- **Fix.** A date that fails only by its zone name throws `ZoneNameMismatchException`, which no leniency covers. The query gets 400 and deletes nothing.
- **Cost.** A query over all fields gets 400 for such a text if one date field has that format.
- **Second fix.** A stored `null_value` keeps its meaning, so a null gets no 400. A request with such a `null_value` gets 400 (`ZoneNameTest.misreadNullValue*`).
- **Not changed.** A stored `EST` in a repeated hour keeps the first occurrence, while a query means the second. Each copy must index a record as it was logged, as in [residual-18](residual-18-stored-errors-stay.md).
- **Rejected.** Parsing queries by `ZoneNameRule.LOGGED` would make ranges an hour off again.
- **Test.** `UnsearchableFieldTest.leniencyDoesNotHideAZoneNameMismatch`
- **Script.** `system-tests/cases/search/probe_3_query_string_misses_stored_zone_name.py`
