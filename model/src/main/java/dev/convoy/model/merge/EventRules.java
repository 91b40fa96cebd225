package dev.convoy.model.merge;

import dev.convoy.model.WriteItem;

/**
 * How a primary treats writes to the stored events of a backing index.
 *
 * @param recordsLifetimes whether updates and deletes maintain the event's {@link Lifetime}
 * @param importStart the first position of an imported tail whose duplicates are not yet removed,
 *     or {@link Long#MAX_VALUE}. Every write to a document from there on waits, because the
 *     document may be about to be removed in favor of a copy that the write would miss.
 * @param defersDeletes whether every delete of a stored event waits, because another generation is
 *     importing a joiner's events. No record would order such a delete and the imported copy.
 */
public record EventRules(boolean recordsLifetimes, long importStart, boolean defersDeletes) {
  public static final EventRules NONE = new EventRules(false, Long.MAX_VALUE, false);

  /** Returns whether {@code item} waits, if its id has a live document at {@code seqNo}. */
  public boolean defersWrite(WriteItem item, long seqNo) {
    return (seqNo >= importStart || (defersDeletes && item.type() == WriteItem.Type.DELETE))
        && !item.allowsIncomplete();
  }
}
