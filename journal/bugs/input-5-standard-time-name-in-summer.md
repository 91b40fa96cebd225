# input-5: `EST` in July is read as daylight time

Status: fixed

- **Found by** a model reviewer of the manual, which stated it.
- **How it showed.** `2024-07-15 10:00 EST` was indexed and searched as 14:00 UTC instead of 15:00. `EDT` in January, `CET`, `EET`, `EEST`, `WET` and the second
  occurrence of a repeated hour were an hour off too.
- **Cause.** The names that OpenSearch reads as regions were exempt from the check of zone names.
- **Fix.** `ZoneNameRule.EXACT` has no exemption, and queries use it. Copies index by the rule that the log records, so the primary refuses a client's value on which
  the two rules differ, also under `ignore_malformed`. Merges take such values unchanged.
- **Rejected.** Reading `EST` as UTC-5 all year is an hour off for senders that mean the region. A new flag in the log would accept one hour a year more, for a format change.
- **Cost.** A value with a zone name is parsed once more. Senders of such names get 400, where OpenSearch guesses.
- **Test.** `ZoneNameTest.clientCannotWriteAMisreadNameButAMergeKeepsItsMeaning`.
