# removal-1: the simulator reports a joiner's deleted event as lost

Status: dismissed

- **Found by** simulator seed 20017895 at commit 00fa1797, which broke `DOCUMENTS_ARE_SEQUENTIAL`.
- **Trace.** West stores an event at 86.8 s, before it joins. Home adopts its generation and rolls the stream over at 90.0 s, stores a retry in the new generation at 104.0 s, and deletes that at
  104.6 s. It imports west's copy at 107.7 s, and the tombstone removes it.
- **Why the product is right.** The acknowledged delete follows every client's create of that id, and the adoption too. A delete that finds one copy deletes the event (tail-recovery.md).
- **Cause.** `DocumentChecker.keepLaterCreates` took the import for a create after the delete, so it required the deleted event to return.
- **Changed check.** A joiner's event precedes the deletes in generations that were created after its adoption. The checker still expects one outcome, and now fails if such an
  event returns. With this change alone, the seed passes at 00fa1797. No cost.
- **Tests.** `DocumentCheckerTest.joinersEventIsOrderedByItsAdoption` for the checker, and `DuplicateRemovalTest.deleteRemovesAJoinersEventOnlyFromAGenerationAfterItsAdoption` for the product.
