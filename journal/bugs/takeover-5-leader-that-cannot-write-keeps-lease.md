# takeover-5: a leader whose nodes cannot write keeps its lease, and no region takes over

Status: suspected

- **Found by** a model tester of takeovers.
- **Kind.** Outage, seen once, without a control.
- **How it showed.** With the fsync of `wal/` hung on all three nodes of home, no region took a write for 60 s. Home answered `writable: false` and kept renewing its lease. A switchover then succeeded within a second. With every file hung, east took over after 16 and 19 s.
- **Same mistake, by reading.** Dead data nodes beside dedicated controllers.
- **Suggested fix.** Such a leader gives way to a successor that can write, without flapping when all regions are full or overloaded.
