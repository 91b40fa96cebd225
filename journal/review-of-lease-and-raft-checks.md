# Review of the checks changed with the request leases and the Raft files

A model that had not written them read these changes, and compared the scripts with the versions that first showed their bugs.

| Check | Change | Verdict |
|---|---|---|
| Unit tests of writes, codecs, `HttpServer` and `MetadataStateMachine` | New parameters and cases | As strict. No test of `drain` has a granted lease: see [late-2](bugs/late-2-slow-response-prolongs-stop.md) |
| The simulator's writes | Leases, and `ANSWERED_WRITES_ARE_FINAL` | Stricter. The invariant exempts a new epoch and a deleted index |
| `VoteGuardTest` | An empty log with a known UUID no longer counts | Stricter, as known-17 requires |
| `TailExportTest` | An unknown incarnation waits for an import | Stricter |
| `MinCheckpointTest`, `RestResponseTest` | They check the short token's effect instead of its value | Stricter. The former assertion described connector-11 |
| `S3ObjectStoreTest`, `DeleteByQueryTest` | The mock sends `IsTruncated`; a new failure | As strict |
| The script of disks-2 | Moved to `_lone_controller.py` | As strict |
| The scripts of crash-1, durability-1, durability-3 and known-17 | Each runs both of its former variants | Stricter in coverage |
| The scripts of crash-1, durability-2 and durability-4 | A tracked disk is the default instead of XFS | The same assertions. Real file systems need `--disk` |
| The script of crash-2 | One injected `ENOSPC` is the default | Narrower: full disks, and the paused leader, run only with `--disk` |
| The script of crash-3 | 60 s of load instead of 90 s; no restart of a cluster without a leader | Less exposure, and a stricter result |
| The scripts of crash-1 to crash-6, durability-1 and durability-2 | Waits of 15 to 90 s became 120 s | They still detect a lasting outage, but no longer a slow recovery |
| The scripts of known-23, threshold-1 and design-6 | A stronger control, load until a 429, an import | As strict or stricter |
