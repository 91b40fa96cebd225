package dev.convoy.server.read.local;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.Wildcards;
import dev.convoy.model.proto.ShardPlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@code preference} parameter: which copies may answer, and in which order they are tried.
 *
 * @param nodeFilter the nodes of which {@code candidates} selects every copy, or null if it depends
 *     on the shard
 * @param prefersNearby whether this node comes first, and then its zone
 * @param seed orders copies of equal rank. All shards use the same order, so few nodes are asked.
 * @param isDefault whether the parameter is absent, which lets a starting copy decline
 */
public record Preference(
    Function<ShardPlacement, List<String>> candidates,
    @Nullable Predicate<String> nodeFilter,
    boolean prefersNearby,
    int seed,
    boolean isDefault) {
  private static final String ONLY_NODES = "_only_nodes:";

  private static final Function<ShardPlacement, List<String>> ALL_COPIES = Preference::listCopies;
  private static final Function<ShardPlacement, List<String>> PRIMARY = Preference::listPrimary;

  public static Preference parse(String text) {
    int randomSeed = ThreadLocalRandom.current().nextInt();
    if (text.isEmpty() || text.equals("_local")) {
      return new Preference(ALL_COPIES, _ -> true, true, randomSeed, text.isEmpty());
    }
    if (text.equals("_primary")) {
      return new Preference(PRIMARY, null, true, randomSeed, false);
    }
    if (text.startsWith(ONLY_NODES)) {
      List<String> patterns = List.of(text.substring(ONLY_NODES.length()).split(",", -1));
      Predicate<String> isListed =
          node -> patterns.stream().anyMatch(pattern -> Wildcards.matches(pattern, node));
      return new Preference(
          placement -> listCopies(placement).stream().filter(isListed).toList(),
          isListed,
          true,
          randomSeed,
          false);
    }
    if (text.startsWith("_")) {
      throw ConvoyException.illegalArgument("unsupported [preference] value [" + text + "]");
    }
    return new Preference(Preference::listCopies, _ -> true, false, text.hashCode(), false);
  }

  public static Preference forPointInTime(PointInTime pointInTime) {
    return new Preference(
        placement ->
            List.of(
                pointInTime.nodesByShard().getOrDefault(ShardId.fromKey(placement.getKey()), "")),
        null,
        false,
        0,
        false);
  }

  /** Returns whether any usable copy on this node is the first choice. */
  public boolean prefersLocalCopy() {
    return candidates.equals(ALL_COPIES);
  }

  private static List<String> listPrimary(ShardPlacement placement) {
    return List.of(placement.getPrimary());
  }

  public static List<String> listCopies(ShardPlacement placement) {
    List<String> nodes = new ArrayList<>(placement.getVotersList());
    nodes.addAll(placement.getSearchReplicasList());
    nodes.addAll(placement.getOutgoingVotersList());
    nodes.addAll(placement.getLearnersList());
    return nodes;
  }
}
