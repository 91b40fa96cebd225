# threshold-1: after an item's 429 a later item of its id still runs, and the client's retry undoes it

Status: fixed

- **Found by** a model tester of size thresholds. Kind: lost data, after the retry that the manual prescribes.
- **How it showed.** Overloaded primaries gave version 1 of an id 429, and version 2, over 10,000 items later in the same bulk, 201. The retry replaced version 2. On a full disk, a delete got 429 and the following create of that id 409, which means "done"; after the retry the id had no event.
- **Cause.** `ItemOrder` stopped the later items of an id only after a 5xx ([access-4](access-4-later-item-passes-failed-delete.md)). What matters is whether the item runs again, and a 429 does.
- **Fix.** `ConvoyException.isRetryable` decides in both places that order items. `ItemOrder` covers steps, id checks and forwarded parts. `PrimaryWriter` covers one batch, in which a full catalog refuses only the items with a new field. The later items get the same 429, since they stored nothing.
- **Cost.** None without a 429.
- **Tests.** The two scripts `system-tests/cases/writes/threshold_1_*.py`, `BulkWriteTest` and `PrimaryWriterTest`.
