# checker-3: an index whose deletion is voided late lacks a document

Status: suspected

- **Found by** the simulator: seed 132000101 of `--undelete` at 1e20fdb6, which is 0f311768 before its last rebase, fails `RESTORES_ARE_COMPLETE`.
- **Trace.** Home deletes an index while it is cut off, and east leads and writes in it. West leads next, and applies the deletion while east is dark. Home follows west and removes its copies.
  East returns, and the index stays with east's documents.
- **Probably a checker error.** In a group, catalog.md lets the holder remove its copies at that point, and failover.md lists the loss of its last writes as a limit. `UndeleteChecker` has no exemption for it.
- **Not checked.** That the run has a group, and that only home held the missing document. If so, exempt exactly the writes that only a deleting cluster held when it removed its copies.
