# promise-13: a merge keeps a version that one leader would have refused

Status: dismissed

- **Found by** a model that checked a record of requests against the promises, on real processes. About 40 of 69,900 merged ids, nearly all with three leaders, kept a put or a delete that its checker refused.
- **Cause.** That checker numbers the writes without a version again, as if one leader had taken them all. Two leaders that each update version 4 once acknowledge 5 twice, where it counts 5 and 6.
- **Why it is no bug.** The kept write was acknowledged, and is above every `_version` that any client had been told. Refusing it would lose it for a number that never existed, and would need a count of every
  write in each record. [The manual](../../docs/tail-recovery.md#external-versions-in-a-join) now states the rule.
- **What was fixed.** The old join also kept some writes that an acknowledged version does refuse, depending on the order of the merges. The [operation set](../operation-sets.md) ends that.
- **Tests.** `RandomVersionJoinTest.joinEqualsTheReplayInOriginOrder` and `VersionedMergeTest.documentsEqualTheReplayInOriginOrder`
