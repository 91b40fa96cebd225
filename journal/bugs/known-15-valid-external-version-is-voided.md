# known-15: a merge voids a write whose external version is valid

Status: fixed

- **Found by** a model that read the limits of [versions-2](versions-2-voided-put-returns-in-second-join.md); another showed it on real processes. Kind: lost data.
- **How it showed.** A document had version 1. The tail put or deleted it with version 2, and the successor updated it. The merge voided the tail's write.
- **Cause.** The successor's record had one version, which included its later update.
- **Fix.** Each operation in the [operation set](../operation-sets.md) has its own version, and only earlier ones refuse a write.
- **Tests.** `VersionedMergeTest.documentsEqualTheReplayInOriginOrder`, and `system-tests/cases/merge/known_15_valid_external_version_is_voided.py`
