# One owner for damaged copies

## Problem

Seven classes each decided a part of what happens to a damaged copy, and the simulator ran none of them. Inverting single bytes on
real processes showed the gaps between them:

| Damage | Result in the first release |
|---|---|
| A page of the primary's segment, before its upload | The store served the corrupt file: 449 downloads in 21 s |
| A trailer in the store | Each node that downloaded it halted, two of three in the end |
| The trailer of an only copy | The shard was hidden from the protocol, so log trimming deleted 500 acknowledged writes |
| The pages of an only copy | Its apply stopped, and the node's log grew to 152 MB without a bound |
| The log header on all three nodes | Every log was deleted. Health was green with 1,000 of 1,500 documents |

The last one is the most instructive. An empty replacement looked like a copy that had merely crashed, and once all voters have
answered, an election trusts those.

## Options

These were compared by reasoning. Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Where a failed copy stays | In place, as a witness that votes but cannot win, until a primary accepts it | Rejected. The files would be deleted before the replacement holds anything, and the empty copy would then vote as if nothing were lost |
| | Hidden from the protocol | The first release. Every rule that iterates over copies forgets it |
| | **Set aside, with an empty replacement that carries a bound on the lost log** | Chosen. Damage at boot and at run time, of one copy or all, takes one path |
| Who knows of the damage | The placement | Rejected. A vote could overtake the report unless every report raised the term |
| | **The vote** | Chosen. It costs a few bytes, and only while a copy is damaged |
| Where the unflushed records come from | The memory tail and the log window | Rejected. An index that failed to apply refuses reads, and at boot there is none |
| | **One pass over the log for all waiting copies** | Chosen. Trimming pauses until the pass is done |
| The commit point | A mark, then the move | Rejected. A restart would have to finish the move |
| | **Write the saved log into the copy's directory, then one rename** | Chosen. Until the rename the replacement writes nothing, so a crash only repeats the work |

An election with a reliable majority ignores damage. Otherwise it is refused if the voters that are removed, or whose lost log the
best log does not cover, form a majority. Two damaged copies of three therefore heal unaided if the third had kept up.
[journal-3](bugs/journal-3-snapshot-and-lost-disk-lose-writes.md) added the case in which one crashed voter completes that majority.

## Wrong first versions

- *Checking both voter sets during a change.* In a change from {a, b} to {a}, damage to a would block although b holds everything.
  Every commit needs a majority of the original set, so only that set counts.
- *Counting voters only.* With an old disk on a, damage on b and a lagging c, one voter is known to be damaged, and c would win.
  The committed end of b's lost log proves the loss, so it now blocks the election too.
- *Treating a corrupt log as an unknown loss.* It is safe, but two corrupt logs then needed an operator even if the third voter had
  everything, and one byte cost a single node every later record of every shard. The batch tags let a scan continue after the
  damage.
- *Trusting the ends that such a scan finds.* They counted if an undamaged voter had reached the same end. But a shard's last record
  can be in the damaged batch on both voters that held it. The third voter then won, the damaged logs were deleted and health was
  green. The election began an incarnation, so no id repeated, but nobody learned of the loss. A lost term start could likewise make
  a log of an older term look sufficient. Reporting every such election would name all idle shards, and frames that describe their
  predecessors would need a new format. Instead the log repeats each copy's end and term history in an existing entry type, after 128 times
  the bytes that this takes. An end counts only if such an entry follows the damage. Otherwise the shard waits for an operator.
  The idle shards of a single node now also survive a corrupt log, which used to quarantine them.
- *Beginning an incarnation only on an operator's command.* A snapshot of the same boot is indistinguishable from a crash. An only
  voter that was restored from one used its sequence numbers again on the same branch, so ids could repeat, and a follower's marks
  could not show that it held more. Every election without a reliable majority now begins an incarnation first. Candidates name the
  incarnation in which their term began, so all shards of a restart share one new incarnation.
- *Comparing a lost log by its term alone.* A copy from the store knows no terms, so one of 117 committed operations did not cover a
  lost log of 64, and the shard stayed quarantined (seed 2035713 at 68f96b46).
- *Relying on the invariants that existed.* The simulator missed the mutant that deletes unflushed log segments in the three
  minutes that it ran. The boot now detects the gap and quarantines the shard, which loses availability and shows no wrong answer. A
  check after each deletion, that the disk still holds what each copy has applied, finds it in the first seed.
- *Trusting a few thousand seeds.* A run of 35,000 found four more faults. A scan threw if the damaged frame had held a truncation.
  It also took the records in that frame for committed, which quarantined a shard that had lost nothing. A follower that had restarted
  from a shorter log refused its own salvaged copy after a failover. And a restored region repeated its session ids, so that a peer
  took a new session's frames for those of an old one.

## Unreadable sectors

A bad sector under a mapping raises SIGBUS. The JVM converts it to an `InternalError`, except in the CRC32C intrinsic, where it
crashes. Checksums now run over 4 KiB copies on the heap.

## Damage after the first read

A page was verified once per mapping, and every test damaged stopped nodes. With one bit flipped per index on a running node, 6 of
12 indices gave wrong answers. A merge then wrote the damage under new checksums, and a bootstrap copied it to a second node.

The next table was the first answer. [journal-10](bugs/journal-10-search-reads-damaged-page.md) replaced it by one rule for all readers.

| Reader | Rule | Reason |
|---|---|---|
| Merge | Verifies its sources before it starts, and again before its file gets a name | The first check keeps garbage from the writer, and the second closes the interval |
| History for other copies, updates, joins | Verifies the records' pages in every read; lookups by id once per second | What they read is logged. A check in every lookup took 2 of 12 stack samples of overwrites |
| Search | Verifies once; a scrubber repeats that at a bounded rate | A checksum of 64 KiB for each hit would cost more than the hit, and an expiry would make a search verify whole columns |

## A record that no copy can apply

Such a record should end in a quarantine. In eight runs on three nodes that took 8 to 336 terms, and once it did not happen within the test's
timeout. A backup learns of a commit only with the next append or probe, and the primary had failed by then. The backup was elected, gave the record to
the emptied copy, committed it and failed in turn. A failing copy now sends its committed end first, so that all copies fail together. All 25 runs then
ended in the second term. A backup whose apply was slower than an election could still cause another round, until
[journal-22](bugs/journal-22-record-that-no-copy-apply-causes-election.md).

## Not built

Salvage keeps a prefix. A repair [combines the intact pages](bugs/journal-8-salvage-discards-intact-segments.md) of all copies, but keeps no
operations after a gap that none of them fills, because records depend on the dictionaries before them.

## Detection and setting aside

A node checks the log and the segment trailers at start, and whole files after a
download. Searches, updates, merges, uploads and reads for other copies take each byte from a copy in memory whose checksum was
verified, so a disk that changes a file later cannot change an answer. The background scan pauses for 10 s between passes.
A read that fails for another reason, such as a timeout, does not. `CopyFailurePolicy` takes the decisions.

In elections the replacement
reports how far the lost log went, so the other voters know what they must cover. Files that cannot be moved stay in `shards/`
until the damage is repaired.

If the write-ahead log itself is corrupt, every copy on the node keeps its files and the records before the damage. A shard's only
voter also keeps its records from the later frames, unless one is missing. The log repeats the end of every copy after about 4 KiB
of records per copy, so a repetition after the damage shows exactly what another voter must hold. If none follows the damage, or
the node returns with an empty disk or one from before its previous boot, the extent of the loss is unknown until a primary accepts the node again.

A damaged voter gets no records until its primary has applied the committed ones that it inherited. A record that no copy can apply
thus fails each copy once, and the shard is then quarantined.

A download of an unknown version fails
before it replaces anything, and a replication frame of an unknown version is dropped.
