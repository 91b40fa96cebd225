# undelete-9: the snapshot of a deleted index succeeds without the former leader's last writes

Status: dismissed

- **Found by** the simulator: seed 146000079 of `--undelete` at 87341596 fails `SNAPSHOTS_ARE_COMPLETE`. Kind: checker error.
- **Trace.** Home's disk is slow, and it logs operations 84 and 85 at 39.0 s and 39.1 s. It hands over to east in a planned switchover at 39.5 s, with 83 committed. Home commits the two at 40.5 s, in a new term and as a follower.
  East is complete, deletes the index at 40.7 s before it has merged that tail, and calls the snapshot successful.
- **The promise** is every write that the index acknowledged. Home acknowledged neither write: a switchover waits for those that were. `UndeleteWorkload` appended its records without the acknowledgement queue, so the checker required every committed one.
- **Correction.** Each write now waits in the real `AcknowledgementQueue`. A snapshot may lack only a write of an earlier epoch that this queue never acknowledged and that the deleting cluster never held.
- Seed 146001386 of the same sweep was a real loss: [undelete-10](undelete-10-mirrored-deletion-drops-tail.md).
