# dependency-9: a 200 response without a listing passes for an empty listing

Status: fixed

- **Found by** a model tester of the dependencies, with a proxy before the store. Another found its second effect, as lead-8. Kind: wrong answer. Trigger: a store or gateway that answers 200 with no body, or with another document.
- **How it showed.** A deleted snapshot kept its objects, and `_erasure` did not name them. A restored leader took its restore for a restart for good, so complete reads lacked a write.
- **Cause.** The SDK returns a response whose fields are all absent, and `S3ObjectStore` accepted it.
- **Fix.** A page of any listing must have `IsTruncated`, and the token of the next page if that is true. A deletion must confirm each of its objects. Anything else is an I/O error, which the callers repeat or report.
- **Same mistake.** An empty answer to a `GET` passed for an empty object, and so for an empty record of the leader or the controllers. It is now an error unless it has an `ETag` or `Last-Modified`.
  A boot position whose size differs from the listed one is an error too, instead of a corrupt object that is no evidence.
- **Test.** `S3ObjectStoreTest.responseWithoutItsResultIsAnIoFailure`, `system-tests/cases/objects/dependency_9_empty_response_passes_for_listing.py` and `dependency_9_empty_listing_hides_restore.py`.
