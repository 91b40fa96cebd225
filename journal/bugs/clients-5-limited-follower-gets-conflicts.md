# clients-5: a `--follow` pattern that matches `convoy-conflicts` gives a partner the sources of other indices

Status: fixed

A model tester of access control found it at commit 034bf420. After a failover had put a version of `payroll/1` into the conflict stream, a
partner with `--follow 'con*'` followed that stream and read the source. An API key with the same pattern got 403.

## Cause and fix

Keys and follow scopes each matched patterns with their own code, and only the keys' had the rule for the conflict stream. Both now call
`AccessPatterns.grantsName`. The catalog filter, the feeds, the stored commits and tail recovery all ask `FollowScope`, so no other place matches a scope.

## Cost

A partner that has already copied the stream gets nothing further of it. The leader cannot recall that copy, so the changelog tells the
partner's operator to delete it.

## Test

`FollowScopePatternTest` failed without the fix. The tester's script, on real processes, now shows that the partner cannot read the source.
