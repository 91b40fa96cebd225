# clients-6: `NAME-recovered-...` matches key patterns that `NAME` does not

Status: fixed

A model tester of access control found it at commit 034bf420. Two leaders created `payroll` with different shard counts, and the merge renamed
one. A key for `payroll-*`, which gets 403 on `payroll`, read and deleted the renamed index's document. A key for exactly `payroll` could not read it.

## Cause and fix

Patterns were matched against the new name. `AccessPatterns.grantsName` now matches them against the name without the suffixes of merges, for
keys and follow scopes, and for streams too. A pattern that contains `-recovered-` also matches the whole name, so that an administrator can
grant the recovered data alone.

Changing `ClusterState.getAccessName` was rejected, because that name is also the key of tombstones and adoptions. A flag in the catalog was
rejected, because indices that earlier releases renamed lack it.

## Cost

A name that a user gives the exact form of a recovered one, with 16 hexadecimal digits and an epoch, is matched in the same way.

## Test

`CredentialAuthorizerTest.recoveredIndexHasThePrivilegesOfItsOriginalName` and `FollowScopePatternTest` failed without the fix. The tester's script,
on real processes, now gets 403 for the delete.
