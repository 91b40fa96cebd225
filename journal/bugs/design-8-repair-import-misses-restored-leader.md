# design-8: the import of a repair may be recorded after its leader was restored

Status: suspected

- **Found by** a model's review of the design.
- **Suspected cause.** `StoreMaintenance.startRepair` records an upstream's commit without the incarnation of its import. If the leader is restored and the follower reports its tail meanwhile, the copy would stay stale, as in import-2.
- **Tried.** Two sequences on real processes, neither of which showed it. During a rebuild the import was not recorded. After a restart of the follower, the leader stayed `incomplete` until the import had ended, and got all 110 documents.
