# rejoin-2: a merge indexes a tail's fractions as whole numbers, and reads claim to be complete

Status: fixed

- **Found by** a model tester of the fixes of merges, on real processes. Kind: wrong answer. Trigger: one automatic failover, and a new dynamic field.
- **Promise.** A read with a token includes its write (search.md). Outages alone cause no falsely complete read (failover.md). A merged document is as if the operations had run in origin order (tail-recovery.md).
- **How it shows.** Home acknowledges `"discount": 0.75`, and finds it with `gt: 0.5`. The successor's first value is `0`, so its field is a `long`. After the merge the same search, with the token and `max_staleness=0`,
  gets 200 without the document, and the sum is 0. Health is green and there is no conflict entry. In origin order the field would be a `float`. The source keeps 0.75.
- **Cause, by reading.** The leader's definition stays, and coerces the value without an error. The fix of [known-19](known-19-conflicting-mappings-hide-document.md) lists a path only if its value is refused.
  One leader truncates in the same way, but it never answered with the fraction first.
- **Fix.** A merge of catalogs lists in `UnindexedPaths` every field whose type, format, analyzer, normalizer, scaling factor, null value or constant has lost. Its reads are `incomplete` until `accept_loss`.
- **Rejected.** Testing each value. A join does not know under which definition the holder had indexed it, and 0.75 in a field that both sides map as `long` is no loss.
- **Cost.** The field is listed even if all its values fit. Parameters that an update can change, such as `ignore_above`, are not compared: they differ after every such update that a member has yet to mirror.
- **Same mistake, by reading.** A tail's number or date under the leader's `text` is compared as a string. The leader's `ignore_malformed` or `ignore_above` drops a value that the tail had indexed.
- **Script.** `system-tests/cases/merge/rejoin_2_merge_truncates_fractions.py`
