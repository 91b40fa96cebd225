package dev.convoy.model.merge;

import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The ids that a range of a log changed, and the sequence number at which the next range starts.
 */
public record IdPage(SortedMap<Long, String> idsBySeqNo, long end) {
  public IdPage {
    // A range view would refuse a further range that exceeds its own.
    idsBySeqNo = new TreeMap<>(idsBySeqNo);
  }
}
