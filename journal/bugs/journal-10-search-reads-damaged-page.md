# journal-10: searches and gets return the bytes of a page that was damaged after its first use
Status: fixed

Recorded histories of the audit first showed it, and a model tester of the admitted limits reproduced it: read a document, flip one bit
of its value in the segment file, and read it again. About 88 reads answered 200 with the changed `_source`, until the background check
reached the page after 9 s. With 100 GB in use, a pass of that check took over three hours (calculated).

## Cause

`SegmentInput` verified a page once. Later reads used the mapping, which the kernel may fill from the disk again. Columns, postings,
points, the id index and the operation offsets read the mapping directly.

## Fix

The mapping is private to `SegmentInput`, and every byte that leaves that class comes from a verified copy on the heap. The file has one
checksum per 64 KiB, which is too much to copy for one integer. The verification of a page therefore also computes the checksums of its
1 KiB blocks, from the same copies. A read copies one block and compares it with that checksum. `VerifiedCache` keeps blocks and block
checksums in 1% of the heap, which the share of open segments gave up. The format is unchanged.

## The same mistake elsewhere

| Reader | Before | Now |
|---|---|---|
| Updates and joins | See [journal-11](journal-11-update-logs-damaged-page.md) | Fixed |
| Trailer | Verified, then read again from the mapping, as was each page's checksum | Parsed from a verified copy |
| Merges, compactions | Verified their sources before and after, which misses a read that is wrong once | Each read is verified, and both passes are gone |
| History for other copies | Copied the records, then verified the mapping | The copy is verified |
| Uploads | Verified the file, then read its chunks again | `VerifiedFile` compares each chunk with the checksum that it had in the verification |
| Sealed files, term runs, the log, saved logs | Verify the array that they parse | Unchanged |
| Downloads | Verify the written file | Unchanged, since its readers verify again |
| Cached counts | Could outlive the damage | Are computed from verified bytes |

The background check covered only pages in use. It now reads every file, idle and sealed ones included.

## Rejected

- *Caching whole pages.* 1% of a 1 GiB heap holds 160 of them, and each miss would copy 64 KiB.
- *`BlockCache`.* Its lookup allocates a key and records the access, and a search makes one for each integer.
- *Smaller pages in the format.* Existing files would still need this fix.

## Cost

Measured on a shared and busy machine, so the figures are rough.

| CPU | Before | After |
|---|---|---|
| The mix of `SearchBenchmark`, best of 8 rounds in concurrent runs, with equal response checksums | 100 us | 179 us |
| Its cheapest and its most expensive search | 28 and 938 us | 41 and 1,898 us |
| `EngineBenchmark --client-ids --streams 16`, per event | 3.3-4.0 us | 3.5-4.2 us |

Blocks of 512 and 256 bytes took 183 and 217 us for the mix, and a cache of 80 MB in place of 16 took 209 us. The background check reads 8 MiB/s
from the disk for as long as a pass lasts.

## Tests

`LateDamageTest`, `SegmentInputTest` and `CommitUploaderTest`.
