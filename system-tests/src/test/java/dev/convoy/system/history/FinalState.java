package dev.convoy.system.history;

import dev.convoy.system.history.History.Position;
import java.util.List;
import java.util.Map;

/**
 * The contents of all regions after the faults and the load have ended.
 *
 * @param backingIndices the leader's, by stream
 * @param leaderCopies the leader's primary of each index
 * @param otherCopies every other copy in every region
 * @param registersByNode the values by id in each copy of the index of registers
 */
public record FinalState(
    Map<String, List<String>> backingIndices,
    List<Copy> leaderCopies,
    List<Copy> otherCopies,
    long counterValue,
    Map<String, Map<String, String>> registersByNode) {

  /** A stored event. */
  public record Document(long eventNumber, Position position, long primaryTerm, String source) {}

  /** One node's documents of one index, in sequence-number order. */
  public record Copy(String node, String index, List<Document> documents) {}
}
