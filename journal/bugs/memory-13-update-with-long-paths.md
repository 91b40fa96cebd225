# memory-13: a partial update with many long paths runs out of memory

Status: fixed

- **Found by** a model tester of memory limits.
- **How it showed.** Under `dynamic: false`, an update of 1.1 MB had 100 nested objects with names of 200 characters, and 100,000 members in
  the innermost. The node exited with OutOfMemoryError.
- **Cause.** An update of a plain index logs the full path of every value, for tail merges: 2 GB here.
- **Fix.** `UpdateBody.measurePaths` sums the paths without building them, and the item gets 413 above four times the document limit. The sum
  counts toward a full record, also for a no-op.
- **Same mistake.** memory-12, for mapped paths.
- **Rejected.** Omitting the paths would change the result of a merge. Sharing their prefixes needs a new record format.
- **Cost.** Such a change must be sent as a whole document.
- **Test.** `WriteLimitsTest`.
