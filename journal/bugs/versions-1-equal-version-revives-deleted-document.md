# versions-1: after a merge, a redelivery with `external_gte` undoes a user's delete

Status: fixed

- **Found by** the simulator, once its topic had `external_gte` and writes without a version. It was not run on real processes. Kind: wrong answer. No release has external versions.
- **Promise.** A write without a version adds 1, and a document ends up as if all operations had run in origin order (documents.md, tail-recovery.md).
- **How it showed.** Only the former leader has version 7. A user deletes the document on the new leader, and the sink delivers version 7 again, before or after the merge.
  One leader would refuse that, because the delete has version 8. The document returned.
- **Cause.** The join took the higher of the two versions, and the delete had added 1 to a lower one.
- **Fix.** `RecordJoin` adds 1 to the external version of a document that a write without a version follows, in the result and in the check of a later put.
- **Second fix.** With three leaders, the last can have version 7 and accept it again, while the second has deleted the document without having seen it. A put that repeats a version
  now records the first put of that version, and a join moves it back there if a write without a version lies between them.
- **Rejected.** Answering a repeated version with the same source as a no-op needs no format. It loses that write if a tail has another source under the same version.
- **Tests.** `LifetimeMergeTest.deleteInASecondTailRefusesTheRepetitionOfAnExternalVersion` and `ExternalVersionJoinTest.deleteByALeaderThatLackedTheDocumentRefusesItsRedeliveryWithAnEqualVersion`
