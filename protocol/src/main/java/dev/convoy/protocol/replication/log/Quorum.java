package dev.convoy.protocol.replication.log;

import dev.convoy.model.proto.ShardPlacement;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Majorities of a shard's voters. During a voter change they are needed in both sets. */
public final class Quorum {
  /**
   * The voters of a placement, for the test that follows every acknowledgement. The names are
   * interned, because those in each of hundreds of placements would miss the CPU cache.
   */
  public record Voters(List<String> current, List<String> outgoing) {
    public static Voters of(ShardPlacement placement) {
      return new Voters(
          internNames(placement.getVotersList()), internNames(placement.getOutgoingVotersList()));
    }

    /** Returns the highest value that a majority has reached. */
    public long findMajorityValue(ToLongFunction<String> valueOfVoter) {
      long value = findMedian(current, valueOfVoter);
      return outgoing.isEmpty() ? value : Math.min(value, findMedian(outgoing, valueOfVoter));
    }

    private static List<String> internNames(List<String> names) {
      return names.isEmpty() ? List.of() : names.stream().map(String::intern).toList();
    }
  }

  private Quorum() {}

  public static boolean isVoter(ShardPlacement placement, String node) {
    return placement.getVotersList().contains(node)
        || placement.getOutgoingVotersList().contains(node);
  }

  /** Returns whether {@code node} takes uncommitted records. */
  public static boolean isVoterOrLearner(ShardPlacement placement, String node) {
    return isVoter(placement, node) || placement.getLearnersList().contains(node);
  }

  public static boolean holdsCopy(ShardPlacement placement, String node) {
    return isVoterOrLearner(placement, node) || placement.getSearchReplicasList().contains(node);
  }

  /** Lists the nodes that have a copy, the voters first. */
  public static List<String> listHolders(ShardPlacement placement) {
    return Stream.of(
            placement.getVotersList(),
            placement.getOutgoingVotersList(),
            placement.getLearnersList(),
            placement.getSearchReplicasList())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  static boolean hasMajority(ShardPlacement placement, Predicate<String> condition) {
    return findMajorityValue(placement, voter -> condition.test(voter) ? 1 : 0) == 1;
  }

  /**
   * Returns whether the voters that satisfy {@code condition} can be the only holders of a
   * committed operation. Both before and during a change, a commit needs a majority of the original
   * set. That is the outgoing one, unless the controller has reversed a removal and so brought the
   * leaving voter back.
   */
  static boolean couldHaveCommitted(ShardPlacement placement, Predicate<String> condition) {
    List<String> voters = placement.getVotersList();
    List<String> outgoing = placement.getOutgoingVotersList();
    boolean isReversed =
        voters.contains(placement.getLeavingVoter())
            && !outgoing.contains(placement.getLeavingVoter());
    return findMedian(
            outgoing.isEmpty() || isReversed ? voters : outgoing,
            voter -> condition.test(voter) ? 1 : 0)
        == 1;
  }

  public static boolean isUnanimous(ShardPlacement placement, Predicate<String> condition) {
    return placement.getVotersList().stream().allMatch(condition)
        && placement.getOutgoingVotersList().stream().allMatch(condition);
  }

  /** Returns the highest value that a majority has reached. */
  public static long findMajorityValue(
      ShardPlacement placement, ToLongFunction<String> valueOfVoter) {
    return new Voters(placement.getVotersList(), placement.getOutgoingVotersList())
        .findMajorityValue(valueOfVoter);
  }

  private static long findMedian(List<String> voters, ToLongFunction<String> valueOfVoter) {
    long[] values = new long[voters.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = valueOfVoter.applyAsLong(voters.get(index));
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }
}
