# bucket-4: one `AccessDenied` lets garbage collection delete a pinned commit

Status: fixed

Found by a model tester of the object store. Kind: broken promise. Trigger: one denied read after a change of the primary.

## Promises

- Garbage collection deletes no object of a current or pinned commit.

## How it shows

A search replica downloads a commit, and a later commit replaces that one. A new primary uploads, and its read of the pinned manifest gets 403
`AccessDenied`. It deletes the manifest and the chunks that only the pinned commit uses. The reader has to start again with the current commit.

## Cause

`CommitRepository.readObject` turns `AccessDenied` into a `DamagedObjectException`, so `findChunkKeys` returns null. `GarbageRules.listGarbage`
then ignores the pin.

## Fix

`findChunkKeys` fails if the read is denied, so the collection deletes nothing and is retried.

## Same mistake

[bucket-2](bucket-2-denied-read-discards-stored-commit.md). An upload reads the current manifest with the same method.

## Cost

An upload whose read of the current manifest is denied now fails and is retried, instead of storing every file again.

## Test

`CommitRepositoryTest`, and `system-tests/cases/objects/bucket_4_denied_manifest_unpins_commit.py`.
