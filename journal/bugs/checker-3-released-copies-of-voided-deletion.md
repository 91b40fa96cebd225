# checker-3: an index whose deletion is voided late lacks a document

Status: fixed

- **Found by** the simulator: seed 132000101 of `--undelete` at 0f311768 fails `RESTORES_ARE_COMPLETE`. Kind: lost data.
- **Trace.** In a group, home deletes an index while it is cut off, and east leads and writes in it. West leads next, and applies the deletion at 76.8 s while east is dark. Home follows west and removes its copies at 78.1 s.
  East returns, and the index stays with east's documents, but without home's last ones.
- **Wrong guess.** It was first taken for a missing exemption of the checker, because catalog.md let the holder remove its copies at that point. But outages alone caused it, and failover.md says that those reach none of its limits.
- **Cause.** In a group, a holder did not wait for its leader to merge the third catalog, as if a majority for the deletion were enough. That majority came after east's writes. West removed its own copies as well.
- **Fix.** That of [undelete-10](undelete-10-mirrored-deletion-drops-tail.md), whose script shows the same cause without a group. In a group the trigger needs a partition between a deletion's lease renewal and its next poll, which no script can time.
- **Test.** `RetainedTailsOfThirdClustersTest`
