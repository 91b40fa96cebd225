# writes-9: a replayed create with `"@timestamp":[null,T]` is stored twice

Status: fixed

- **Found by** a model tester of the write path.
- **How it showed.** After 12 rollovers, replays with `[null,T]`, `[[],T]` and `[[null],[T]]` got 201.
- **Cause.** `EventTimestamps.readFirstValue` stopped at the first null or array end, which the document parser skips. Without a
  timestamp, the coordinator checked no older generation.
- **Fix.** It reads, within the member, to the first value that the parser counts.
- **Same mistake.** `[{"a":1},T]` under `ignore_malformed`. The primary's check of the stored source and the widening of time ranges use
  the same method, so they are fixed with it.
- **Cost.** None.
- **Test.** `StoredEventTest`.
