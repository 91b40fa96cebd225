# access-2: a `create_doc` key replaces documents through a follower that lacks their index

Status: fixed

Found by a model tester of access control. 034bf420 has it too.

- Kind: access, and overwritten data. Trigger: plain use. The follower's node has yet to mirror a new index.
- Promises: `create_doc` cannot replace, update or delete, and a follower checks the key of a write that it forwards (security.md).
- Shows: the administrator stores documents in a new index on the leader. A `create_doc` key sends the follower a bulk with a `create`, followed by
  an `index` and an `update` of those ids. They get 201, 200 and 200, and the documents are changed. Once the follower has the index, they get 201, 403 and 403.
  With the default links, 15 of 20 bulks that directly followed the creation passed. The interval lasts as long as the follower's catalog lags.
- Cause: the permitted item makes `WriteCoordinator` request the index's creation, which a follower refuses with `FOLLOWER_READ_ONLY`.
  `RunningWrite.checkPrecondition` gives that error to every item of the target, before `WriteTarget` has checked any privilege.
  `ForwardedWrite.listReadOnlyItems` takes that error as proof of a passed check. `LeaderWriteCodec.encodeRequest` checks only the target's first item, and the leader
  then permits every kind of write to that name.
- By reading: a `delete` first waits for a current catalog, so it passes only if the index is created after that wait.

## Fix

`checkPrecondition` skips an item that `WriteOptions.permitsWrite` refuses, so that `WriteTarget` gives it its 403. The other sources of
`FOLLOWER_READ_ONLY` on a follower, `WriteTarget` and `WriteOperation`, follow the access check. No cost.

## Test

`WriteCoordinatorTest.forbiddenItemDoesNotShareAFollowersRefusalToCreateItsIndex` and
`system-tests/cases/security/access_2_follower_forwards_forbidden_items.py`
