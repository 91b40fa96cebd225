package dev.convoy.protocol.merge;

import dev.convoy.model.Branch;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.LogLineage;
import dev.convoy.model.Origin;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives a holder's operations origins of their own where an epoch has two histories. That happens
 * only below the feature level {@code BRANCHES}, after a restore or a forced promotion. Every
 * cluster that holds the same history derives the same branch.
 *
 * @param siblings the replacement of each branch that both logs have after {@code fork}
 */
record SiblingBranches(long fork, Map<Branch, Branch> siblings) {
  /**
   * {@code firstRecord} is the holder's first remaining record that the requester does not share.
   */
  static SiblingBranches find(
      LogLineage holder, LogLineage requester, long fork, HistorySlice firstRecord) {
    long digest = firstRecord.batch().extendDigest(firstRecord.digestBefore());
    var siblings = new HashMap<Branch, Branch>();
    for (var entry : holder.getRecordEnds().getEnds().entrySet()) {
      Branch branch = entry.getKey();
      if (branch.isInitialLevel()
          && Math.min(entry.getValue(), requester.getRecordEnds().getEnd(branch)) > fork) {
        siblings.put(branch, branch.deriveSibling(digest));
      }
    }
    return new SiblingBranches(fork, siblings);
  }

  HighWaterMarks renameMarks(HighWaterMarks marks) {
    HighWaterMarks renamed = HighWaterMarks.EMPTY;
    for (var mark : marks.getEnds().entrySet()) {
      Branch branch = mark.getKey();
      renamed =
          renamed
              .raise(branch, Math.min(fork, mark.getValue()))
              .raise(siblings.getOrDefault(branch, branch), mark.getValue());
    }
    return renamed;
  }

  /** Such branches log updates as puts, so no field has an origin in one. */
  DocumentRecord renameOrigins(DocumentRecord record) {
    DocumentOrigins origins = record.origins();
    return record.withOrigins(
        new DocumentOrigins(
            renameOrigin(origins.base()),
            origins.isPut(),
            renameOrigin(origins.lastDelete()),
            origins.fields(),
            origins.event().withOrigin(renameOrigin(origins.event().origin())),
            origins.lifetime().withCreate(renameOrigin(origins.lifetime().create())),
            origins.versioning()));
  }

  private Origin renameOrigin(Origin origin) {
    Branch sibling = siblings.get(origin.branch());
    return sibling == null || origin.seqNo() < fork ? origin : new Origin(sibling, origin.seqNo());
  }
}
