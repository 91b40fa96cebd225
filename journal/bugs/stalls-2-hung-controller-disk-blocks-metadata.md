# stalls-2: a Raft leader with a hung log stays the leader

Status: fixed

- **Found by** a model tester of gray failures.
- **How it showed.** A killed data node's primaries were not replaced in 60 s. A quarter of all items and a rollover got 503.
- **Cause.** Ratis commits nothing that its leader has not flushed, but keeps that leader while its heartbeats go out. `RaftMember` waited
  without a limit.
- **Fix.** The leader steps down once the followers alone are a majority whose logs have been ahead of its own disk for 3 s. This also ends
  the 5 s commits of stalls-1, during which `/_failover/writable` answered 503 in 35 of 100 samples.
- **Rejected.** A plain timeout of the commit would cause elections when all disks are slow.
- **Same mistake.** With one of three controllers down, the leader has no successor and stays. Shard primaries are stalls-3.
- **Cost.** One election, after which users' changes wait 4 s for the catalog leases.
- **Tests.** `RaftMemberTest`, and `system-tests/cases/stalls/stalls_2_hung_controller_disk_blocks_metadata.py`, since only a preloaded
  library can hang an fsync.
