# Write-ahead log: the cost of a sync, and recognizing corruption

## Making fdatasync cheap

A node syncs once per group of appends, hundreds to thousands of times a second, and every acknowledgement waits for
two nodes to do so. Appending to a file makes each sync write file system metadata as well.

800 writes, each followed by fdatasync, on ext4 on a virtual disk shared with other work; ranges of three runs after a
warm-up; all values in microseconds:

| Method | 2 KB: CPU | p50 | p99 | 30 KB: CPU | p50 | p99 |
|---|---|---|---|---|---|---|
| Append | 171-205 | 414-471 | 1,475-2,331 | 225-260 | 526-608 | 1,609-2,359 |
| Zero-fill 1 MiB ahead in one write | 79-96 | 150-218 | 774-1,487 | 116-143 | 229-258 | 3,128-3,567 |
| Zero-fill 1 MiB ahead in 16 KiB writes | 62-89 | 149-206 | 632-1,360 | 102-130 | 175-235 | 2,603-3,105 |
| **The same, with a sync marker** | 59-84 | 136-205 | 681-1,247 | 113-136 | 189-205 | 2,683-3,054 |
| Overwrite a recycled file | 79-83 | 212-224 | 687-1,338 | 79-109 | 185-227 | 575-792 |
| Recycled, `O_DIRECT` and `O_DSYNC` | 56-67 | 150-202 | 521-988 | 60-100 | 164-249 | 571-1,667 |

Zero-filling ahead halves the CPU and cuts the median to a third. Recycling would save another 25 us per 30 KB, which is
under 0.1 us per event, and would remove a 2 ms delay once per MiB. It would still need zero-filling for new and growing
segments, so it was left out. `O_DIRECT` gains about as little, and not every file system supports it. The price of the
choice is that every byte is written twice: about 10 MB/s at 80,000 events per second on a node (extrapolated).

## An interrupted write or damaged data

The usual rule is to stop at the first bad checksum. That silently drops acknowledged writes when the damage is in the
middle, and the node then votes with a short log. The opposite rule, failing on any bad checksum, turns every power loss
into a rebuild. Looking for valid frames after a bad one does not work either: sectors of one unsynced write persist in
any order.

The unit of checking is therefore the sync group, not the frame. Only one group is ever unsynced, so a later group's
header proves that a bad group had been durable. Headers hold a random per-segment salt XOR their offset, so document
content cannot imitate one. Three cases needed more:

- **The last group** has no successor. After each sync the log writes an unsynced 16-byte marker, which the next group
  overwrites. Its cost is below the noise in the table.
- **The marker shares a sector with that group.** Zeroing the end of a single node's log removed both, and 100 of 700 documents
  vanished with green health. The log now also writes the group's offset to a second file, again without a sync. Recording the end
  at a clean stop would have missed a crash.
- **Truncation.** Zeros are synced ahead of the data, so a group never reaches the end of the file. The first version
  still treated a length beyond the end as an interrupted write; the test that truncates at every offset found that.
- **A missing last segment.** A segment is sealed only after its successor exists, so a sealed last segment is an error.

After a failed fsync, Linux can keep the pages in memory and mark them clean. A restart would replay them, and another
fsync would do nothing. Opening the log therefore writes the last group again before it syncs.

Two cases remain that the log does not detect. The loss of the oldest segments looks like a deletion by the log itself, and the boot finds
it as a gap in each copy. Damage to the last group passes if a power loss also dropped both records of its sync, which is why a shard's only
copy [syncs the second file](bugs/journal-6-last-log-group-lost-silently.md), as every voter of the leader cluster [now does](bugs/residual-15-two-disk-faults-lose-last-group.md).

## Retention

The write-ahead log has segments of 32 MiB. Each starts with a checkpoint, which repeats every record that no index has been
given yet. `LogRetention` deletes the earlier segments once that checkpoint is durable, each copy has flushed its other records,
and the records of each failed copy have been saved. When the log exceeds four times the memory tail budget, or 1 GiB, the
copies that hold it back are flushed.

The write-ahead log can still hold what a compaction has dropped. The node then starts a new log segment, flushes its copies and
deletes the earlier segments, at most once a minute. It also does so hourly, which removes the records of deleted indices. A
[set-aside copy or corrupt log](../docs/damage.md) keeps the erasure pending until it is deleted.
