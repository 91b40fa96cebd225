# import-1: a restored leader misses the commit that a follower is importing

Status: fixed

- **Found by** the simulator, with seed 163000070 on 10fdf433 plus the change to [unfreezes during a rebuild](../frozen-generations.md#unfreezes-during-a-followers-rebuild), which only moved its timing.
  It was not run on real processes. Kind: writes that the follower's store held were not recovered, and its copy stayed stale for good.
- **How it showed.** A follower bootstraps a shard, and the leader is restored from a backup meanwhile. The follower reports its old, short log as its tail. It installs the imported commit afterwards,
  at the end of the rebuild or at its next election. It then holds operations that the leader lacks and no longer requests, and every rebuild fails with "the copy holds operations that the leader has not merged yet".
- **Cause.** An import is recorded as the region's stored commit before any copy has it. The tail came from the copy alone, and only a new leader cancelled an import, not a new incarnation of the same one.

| State at the tail request | Fix |
|---|---|
| The import is still running | The request names the leader's incarnation, and `TailExport` defers it while the copy imports from another one. The primary cancels that import and resigns once it has mirrored the new incarnation |
| The commit is recorded, and being downloaded | `TailExport` defers the request, unless the leader has the commit's operations |
| The commit is recorded, and the rebuild has failed | The primary resigns, and the next election installs or discards the commit |

- **What failed first.** Without the incarnation in the request, one of nine scripted runs recorded its commit in the 0.8 s between the answer and the resignation.
  Deferring the request during every import needs no field, but any boot of the leader would then leave reads incomplete until each bootstrap had ended. That was not built.
- **Cost.** A new incarnation of the leader restarts its followers' rebuilds, whose transfers resume. A failed download costs an election.
- **Not covered.** The command that records the commit can time out and still commit after the holder has answered. The follower's controllers must stall for the whole restore for that, and the leader needs their report.
  A leader of feature level 3 names no incarnation. In both cases, stopping a majority of the follower's controllers at once makes the leader request the tail again.
- **Test.** `ScriptedImportTest` has the three states, and eight of its nine runs fail without the fix. `TailExportTest` has the check of the incarnation.
  With the last two rows alone, the seed is unchanged up to the failed rebuild at 81.8 s, and then passes.
