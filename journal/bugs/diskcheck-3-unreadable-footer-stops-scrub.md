# diskcheck-3: an unreadable last sector of a segment file is not damage, and stops the background check of its copy
Status: open

Found by a model tester of the disk fixes. Kind: broken promise, a gap in the fix of [journal-10](journal-10-search-reads-damaged-page.md).
Trigger: one bad sector. No answer is wrong.

## Promise

A background thread reads all segment files, and an unreadable sector counts as damage.

## How it shows

Reads of the last sector of a copy's first file answer `EIO`, and its second file has a flipped bit. Each pass logs a warning, and health stays
green. Without the `EIO`, the first pass finds the bit.

## Cause

`CommitVerifier.verifyFile` starts with `BlockFile.hasMagicNumber`, whose read throws a plain `IOException`. `Corruption.isCauseOf` counts that as
a failure that may pass, and `ShardEngine.verifyFiles` ends at the first failure.

## Proposed fix, untested

Convert the failure of that read, but not of the opening, to `CorruptDataException`, as `BlockFile.readRange` does. Let the pass continue after
other failures.

## Same mistake

By reading, uploads call the same method, and `Chunk.readFromFile` also throws a plain `IOException`. Such an upload is retried without end.

## Test

`system-tests/cases/journal/diskcheck_3_unreadable_footer_stops_scrub.py`
