# residual-15: a power loss and faults of two disks can drop the last acknowledged writes while health is green

Status: suspected

- **Kind.** Lost data. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** After a power loss, one voter's last log group is damaged. The second voter that acknowledged it loses its disk too, and
  the third voter lacks the writes.
- **Cause.** `wal/synced` is fsynced before an acknowledgement only for a shard's only copy. Elsewhere the damaged group counts as an
  interrupted write.
- **Remains from** [journal-6](journal-6-last-log-group-lost-silently.md).
