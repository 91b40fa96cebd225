# diskcheck-3: an unreadable last sector of a segment file is not damage, and stops the background check of its copy
Status: fixed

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

## Fix

A failed read of the footer is a `CorruptDataException`. After a failure that may pass, such as one to open a file, the check continues with the
next file, and reports the first failure only if it finds no damage.

## Same mistake

Uploads call the same method. `Chunk.readFromFile`, with which they read a file again, now also reports a failed read as damage.

## Cost

None.

## Test

`CommitVerifierTest.unreadableEndOfAFileIsDamage` and `scrubContinuesAfterAFileThatCannotBeOpened`, and
`system-tests/cases/journal/diskcheck_3_unreadable_footer_stops_scrub.py`.
