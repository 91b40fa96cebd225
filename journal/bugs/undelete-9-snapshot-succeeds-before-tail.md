# undelete-9: the snapshot of a deleted index succeeds without the former leader's last writes

Status: suspected

- **Found by** the simulator: seed 146000079 of `--undelete` at 87341596 fails `SNAPSHOTS_ARE_COMPLETE`.
- **Trace.** East is promoted while home's disk is slow. Its copy ends at 83, and home's at 85. At 40.75 s home's attempt to merge ends, because the shard "has no settled primary".
  At 41.0 s east detaches the deleted index with a commit that lacks home's operation 84, and the snapshot counts as successful.
- **Not checked.** Which cluster deleted the index and when, whether the tail is added later, and whether freezing (`freeze_delay` is set) is involved. It may be a real loss, or a gap in the checker's exemption for a former leader's deletion.
- Seed 146001386 of the same sweep fails `RESTORES_ARE_COMPLETE`, like [checker-3](checker-3-released-copies-of-voided-deletion.md). It was not traced.
