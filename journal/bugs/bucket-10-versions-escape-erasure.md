# bucket-10: a bucket with versioning keeps erased documents, and `_erasure` omits them

Status: fixed

- **Found by** a model reviewer, in the manual. Kind: erasure and a wrong answer. Trigger: versioning is enabled on the bucket.
- **Promises.** A deleted document leaves every region's store. `_erasure` lists each shard that may still hold one.
- **Cause.** A deletion without a version id only adds a marker. Listings then omit the key, so the collection counted as complete.
- **Fix.** `S3ObjectStore` learns of versioning from a version id or a delete marker in any response. From then on it lists the versions of the keys and deletes each by its id.
  Without the permissions for that, the deletion fails, health reports it and `_erasure` stays pending.
- **Cost.** One more listing per deletion and shard, and two more permissions, in such a bucket only. Versioning no longer keeps what Convoy deletes.
- **Rejected.** `GetBucketVersioning` needs a new permission on every bucket. Listing versions in every listing would page through the versions of the position markers, which are overwritten before each upload.
  Only reporting old versions would keep `_erasure` pending forever on a shard that still uploads.
- **What remains.** Versions behind the markers of earlier releases are not listed, so they need the bucket rule that the manual has asked for. So does a deletion that is a node's first sign of versioning, if the node
  dies or is denied before it has removed the versions. A node therefore first deletes a key that never exists, at most once a minute. That leaves the minute after versioning is enabled. Since [known-12](known-12-erasure-omits-detectable-data.md), `_erasure` deletes all of these.
- **Test.** `ObjectStoreTest.deletesEveryVersionInAVersionedBucket` on MinIO, and `S3ObjectStoreTest.deletionFailsIfTheVersionsBehindItsMarkerCannotBeListed`. Amazon S3 was not tested.
