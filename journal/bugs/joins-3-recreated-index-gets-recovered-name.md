# joins-3: a re-created index gets a recovered name if a second promotion interrupts a deferred join

Status: suspected

- **Found by** a model tester of the fix of simulator-2. It was seen once on real processes.
- **How it showed.** Home deleted `orders` and created it again. After two promotions, the new index became `orders-recovered-...` instead of being merged.
  Nothing was lost, but `orders` lacks its documents.
- **Probable cause.** `IndexMerges.mayHaveReplaced`.
