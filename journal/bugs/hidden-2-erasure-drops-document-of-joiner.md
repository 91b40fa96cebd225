# hidden-2: erasure in a hidden index drops a joiner's document because of an older delete

Status: fixed

- **Found by** the simulator, with seed 132 of `--local` at 93abdcae. Kind: lost data. On real processes of release 0.4.0, 306 of 1,000 documents were lost.
- **How it showed.** East, the leader of epoch 2, had once deleted id 3 of `local-1`. West had that id in its local `local-1`, and then entered the group. West's document was in no index and no conflict entry.
- **Cause.** The target stores a joiner's documents as puts in the join branch, after all its earlier deletes. `HiddenIndexErasure` compared their own origins instead, which were of epoch 1. A scan during the import, before the join had been
  scheduled, therefore took the document for deleted.
- **Fix.** The scan compares the target's deletes with the join branch. A joiner's index without one is not scanned before its first join has ended.
- **Rejected.** Waiting for all tails of the hidden index would stop erasure for as long as a third member is dark.
- **Tests.** `HiddenIndexErasureTest`, and `system-tests/cases/catalog/hidden_2_erasure_drops_document_of_joiner.py`. The seed passes at that commit with the fix alone.
