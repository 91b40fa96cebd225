# simulator-1: an index that a former leader deleted after a manual promotion can return

Status: suspected

- **Found by** the simulator, in one of 2,500 seeds, as a violation of `ACKNOWLEDGED_CATALOG_CHANGES_STAY`. It was not run on real processes.
- **Kind.** An acknowledged deletion is undone. Trigger: a promotion while the former leader still acknowledges changes.
- **How it showed.** Home created an index and wrote a document, which west copied while east was cut off. East was promoted and created an index of that name.
  Home then deleted its own and created it again. In the end east held the document.
- **Cause.** Not traced. Probably east adopted west's copy before home's tombstone arrived.
- **Seed.** 1530, with a workload that wrote to the shards in turn before the faults. Seeds change with every change of the simulator.
