# promise-8: a value that an object displaces gets no conflict entry

Status: fixed

- **Found by** a model that checked a record of requests against the promises, on real processes. Kind: lost data.
- **How it showed.** The tail set `address` to a text, and the successor to an object. The text was in neither the document nor `convoy-conflicts`.
- **Cause.** The path `address` stays among the joined updates beside `address.city`, so it counted as kept.
- **Fix.** `RecordJoin.listReplacedValues` looks in the side's source for each value that another path replaces, for an update as for a put.
- **Tests.** `RandomVersionJoinTest.valueIsKeptOrHasAConflictEntryUnlessTheManualExcusesIt`, and `system-tests/cases/merge/promise_8_displaced_value_lacks_conflict_entry.py`
