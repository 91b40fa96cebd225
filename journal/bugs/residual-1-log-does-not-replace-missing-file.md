# residual-1: an only copy that has lost a segment file is quarantined although a large log holds its records

Status: suspected

- **Kind.** Lost data. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** A shard's only copy loses a segment file that the store lacks, and its own logged records exceed its share of a sixteenth
  of the heap. The shard then needs a backup or `accept_data_loss`. Release 034bf420 replayed those records if they fitted the heap.
- **Cause.** The boot loads replayed records into the heap. Above that share it takes the flushed end from the remaining files' names, and
  skips the records before it. It needs the streaming replay that [pages-2](pages-2-lost-directory-replays-whole-log.md) proposes.
- **Remains from** [pages-1](pages-1-lost-file-replays-whole-log.md), [diskcheck-1](diskcheck-1-missing-file-discards-intact-log.md).
