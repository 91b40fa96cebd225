# retest-9: a restart during the upload for an undelete leaves its snapshot unfinished

Status: dismissed

- **Suspected by** a model's reading: `UnfinishedIndices` learns of indices only from deltas.
- **Tried by** a model tester on real processes. With the store paused, an index of 22,000 documents was deleted, and all three nodes were killed. Its snapshot became `SUCCESS` after their start.
  A restore that was interrupted in the same way ended too, with every document in both regions.
