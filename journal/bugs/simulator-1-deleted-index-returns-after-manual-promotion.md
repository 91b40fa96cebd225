# simulator-1: an index that a former leader deleted after a manual promotion can return

Status: fixed

- **Found by** the simulator, in one of 2,500 seeds, as a violation of `ACKNOWLEDGED_CATALOG_CHANGES_STAY`.
- **Kind.** An acknowledged deletion is undone. Trigger: a promotion while the former leader still acknowledges changes.
- **How it showed.** Home created an index and wrote a document, which west copied while east was cut off. East was promoted and created an index of that name.
  Home then deleted its own and created it again. In the end east held the document.
- **Cause.** On real processes, these steps show simulator-2: east joins west's copy before home's tombstone arrives. The seed itself was not traced.
- **Fix and cost.** Those of simulator-2.
- **Script.** `system-tests/cases/catalog/simulator_1_deleted_index_returns_after_manual_promotion.py`
- **Seed.** 1530, with a workload that wrote to the shards in turn before the faults. Seeds change with every change of the simulator.
