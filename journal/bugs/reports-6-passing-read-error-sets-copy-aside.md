# reports-6: any read error counts as corruption

Status: fixed

- **Found by** a model reviewer, by reading. Kind: outage. An only copy then waits for `_repair`.
- **Cause.** `BlockFile` turned every `IOException` into `CorruptDataException`, also `ENOMEM` or a network volume's `ETIMEDOUT`.
- **Fix.** `ColdFile` knows the `errno`. A short file, `EIO` and the file systems' own checksum errors are damage. Anything else fails only the read.
- **Not changed.** A failed page of a mapped file is a signal without an `errno`, and still counts as damage.
- **Test.** `system-tests/cases/journal/reports_6_passing_read_error_sets_copy_aside.py`.
