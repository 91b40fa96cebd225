# promise-7: a merge forgets a tail's versions, so a redelivery revives a deleted document

Status: fixed

- **Found by** a model that checked a record of requests against the promises, on real processes. Kind: wrong answer.
- **How it showed.** The tail had version 50 and a put without a version, and the successor deleted the id. After the merge, version 50 got 201.
- **Cause.** The join raised a version only for an id that was known to have had an external one, and the fold omits a put that another has replaced.
- **Fix.** A join in a plain index always stores the higher version, in a no-op if the document stays. Such a record is offered to every later leader whatever its marks, and a compaction keeps a
  version that is above the document's.
- **Tests.** `VersionedMergeTest.versionOfADisplacedPutRefusesItsRedeliveryInEveryRegion`, and `system-tests/cases/merge/promise_7_merge_forgets_version_of_tail.py`
