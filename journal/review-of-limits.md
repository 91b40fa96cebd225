# Review of the remaining limits and of their fixes

A model that had written none of them tried to refute the argument of each case that remains by design. The verdicts are under "Review" in each bug's file.
It refuted parts of [repair-1](bugs/repair-1-majority-of-snapshots.md), [residual-9](bugs/residual-9-fixes-wait-for-upgrade.md) and [residual-18](bugs/residual-18-stored-errors-stay.md), and the report of [known-1](bugs/known-1-restored-leader-writes-below-successor.md).
The README's other limits concern speed, missing features or explicit refusals.

## Changed checks

| Change | Verdict |
|---|---|
| `PinnedPagingTest`: one test replaces three | As strict. The three required the behaviour that search-13 withdraws. The new one requires the refusal, and that it moves nothing. No test now covers a position that an earlier release stored with `repeatsFirstId` |
| `ReadEndpointsTest` sends the latest scroll id | As strict: it asserts the same pages |
| `DuplicateRemovalTest.findRemovedSource` returns a field | As strict: its default is the former constant |
| `CopyContents.holdsRestorableValues` | It models the product's new wait, and changes no checker |
| `FailoverHost`, `ScriptedMetadata` | A field's declared type, and two new methods of an interface |
| The other tests of the key leases, `_erasure`, events-2 and residual-9 | Only additions |

## What held on real processes

Each is one run, with one node in each region unless it says otherwise.

| Subject | Steps | Result |
|---|---|---|
| Rolling upgrade from 0.4.0 with security | A valid key searched in three regions five times a second, while each was upgraded and one was rolled back | No 503 or 401, also when the level rose |
| Key leases | Revocations after a failover, beside a paused member, beside an isolated leader, and before the old leader's return with a cut link | No member accepted a revoked key. Only a paused or isolated member refused the valid one; an isolated leader did so after 30 s |
| Key leases with three nodes in each region | Revocations beside an isolated Raft leader, while one was killed, and after the loss of home and of one in east | No node accepted a revoked key. Only the isolated node refused the valid one |
| known-21 | A switchover and a restart of the new leader, before the member without the group was promoted | Fresh reads got 503 |
| Revocations without a group | A follower with a local key, and two switchovers | Acknowledged in 0.3 s, and refused in both regions |
| Scrolls | Twelve concurrent requests with the first id, and every later id sent twice | One second page, and each of 300 documents once |
| `_erasure` | 256 compacted shards, a new scroll, and a paused store | See [known-12](bugs/known-12-erasure-omits-detectable-data.md#review) |

The fix of events-2 was not run.
