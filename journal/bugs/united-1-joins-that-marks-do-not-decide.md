# united-1: after several promotions, a join may keep a deleted version or omit a conflict entry

Status: suspected

- **Found by** a model fixer of workload-8 and workload-9, by reading `PageJoin`. Neither case was run.
- **A deleted version.** `SeparateDeletes.wasDeleted` infers a dropped delete from the marks. It cannot if the third copy has updated the deleted version,
  or has already merged the spared one, so that the holder does not offer the id. A fix probably has to keep the delete in the record, which changes a format.
- **A missing entry.** A cluster that has not mirrored the merge of two indices is promoted, and writes to the hidden one. A later leader joins that write
  into the target. If an earlier leader logged a join in the hidden index, its marks can cover that leader's version in the target, which then gets no entry.
- **Untested fix.** For the second case, ignore the other index's marks for a branch in which both logs have records.
