# probe-3: after the upgrade, a query string misses a stored `EST` in July, and its negation deletes that document

Status: open

- **Found by** a model tester of the fix of [input-5](input-5-standard-time-name-in-summer.md), which introduced it. Kind: wrong answer and lost data. It needs no fault.
- **Promise.** A zone name that does not fit its date gets 400, and "stored documents keep their meaning" (CHANGELOG.md).
- **How it shows.** 43a9ebe2 stores `2024-07-15 10:00 EST`, and the query string `due:"2024-07-15 10:00 EST"` finds it. After the upgrade that query gets 200 without a hit, and
  `_delete_by_query` with its negation deletes the document that it names. A `multi_match` without fields and a lenient range miss it too. `term`, and a range that is not lenient, get 400.
- **Cause, by reading.** Queries parse by `ZoneNameRule.EXACT`. A query string without `fields` is lenient, also for a named field, so it takes the refused date for a value that no document can have.
- **Possible fix.** Let no leniency cover a date that `ZoneNameRule.LOGGED` accepts and `EXACT` refuses.
- **Related, seen once.** A stored mapping with such a date as its `null_value` now makes each document with a null in that field get 400.
- **Script.** `system-tests/cases/search/probe_3_query_string_misses_stored_zone_name.py`
