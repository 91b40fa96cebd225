# bucket-4: one `AccessDenied` lets garbage collection delete a pinned commit

Status: open

Found by a model tester of the object store. Kind: broken promise. Trigger: one denied read after a change of the primary.

## Promises

- Garbage collection deletes no object of a current or pinned commit.

## How it shows

A search replica downloads a commit, and a later commit replaces that one. A new primary uploads, and its read of the pinned manifest gets 403
`AccessDenied`. It deletes the manifest and the chunks that only the pinned commit uses. The reader has to start again with the current commit.

## Cause

`CommitRepository.readObject` turns `AccessDenied` into a `DamagedObjectException`, so `findChunkKeys` returns null. `GarbageRules.listGarbage`
then ignores the pin.

## Proposed fix, untested

Treat `AccessDenied` from the cluster's own store as an outage, as in [bucket-2](bucket-2-denied-read-discards-stored-commit.md). Delete nothing
if a pinned manifest is listed but cannot be read.

## Test

`system-tests/cases/objects/bucket_4_denied_manifest_unpins_commit.py`
