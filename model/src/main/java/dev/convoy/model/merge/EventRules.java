package dev.convoy.model.merge;

/**
 * How a primary treats writes to the stored events of a backing index.
 *
 * @param recordsLifetimes whether updates and deletes maintain the event's {@link Lifetime}
 * @param importStart the first position of an imported tail whose duplicates are not yet removed,
 *     or {@link Long#MAX_VALUE}. Every write to a document from there on waits, because the
 *     document may be about to be removed in favor of a copy that the write would miss.
 */
public record EventRules(boolean recordsLifetimes, long importStart) {
  public static final EventRules NONE = new EventRules(false, Long.MAX_VALUE);
}
