package dev.convoy.protocol.controller.raft;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.ChangeControllers;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.placement.Nodes;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The desired set of controllers, and the steps by which the Raft members reach it. Each step adds
 * or removes one member, so a majority of the larger set intersects every majority of the smaller.
 */
public final class ControllerMembership {
  private static final int MAX_CONTROLLER_COUNT = 7;

  private ControllerMembership() {}

  /** Returns the Raft members after the next step, or {@code members} if none is needed. */
  public static Set<String> planNextMembers(ClusterState state, Set<String> members) {
    List<String> desired = state.cluster().getControllersList();
    Set<String> next = new TreeSet<>(members);
    // A removed controller is dead, so removing it first never costs the majority.
    for (String member : new TreeSet<>(members)) {
      if (!desired.isEmpty() && !desired.contains(member)) {
        next.remove(member);
        return next;
      }
    }
    desired.stream().filter(name -> !members.contains(name)).findFirst().ifPresent(next::add);
    return next;
  }

  /** Returns why the controllers tolerate fewer failures than their number suggests, or null. */
  public static @Nullable String findProblem(
      ClusterState state, Set<String> members, List<String> laggingMembers) {
    if (!laggingMembers.isEmpty()) {
      return "the controllers %s do not replicate the metadata".formatted(laggingMembers);
    }
    if (!planNextMembers(state, members).equals(members)) {
      return "the Raft members %s have not yet changed to %s; a new controller must list itself under [controllers]"
          .formatted(members, state.cluster().getControllersList());
    }
    return members.size() % 2 == 0
        ? "the controllers %s are an even number; add one".formatted(members)
        : null;
  }

  public static void change(Transaction transaction, ChangeControllers request) {
    String name = request.getNode();
    List<String> recorded = transaction.getCluster().getControllersList();
    Set<String> desired =
        new TreeSet<>(recorded.isEmpty() ? request.getRaftMembersList() : recorded);
    if (request.getRemove()) {
      if (!desired.remove(name)) {
        throw ConvoyException.illegalArgument(
            "node [%s] is not among the controllers %s".formatted(name, desired));
      }
      if (desired.isEmpty()
          || transaction
              .getState()
              .nodes()
              .getOrDefault(name, NodeInfo.getDefaultInstance())
              .getAlive()) {
        throw ConvoyException.illegalArgument(
            "controller [%s] is running: stop it before removing it".formatted(name));
      }
    } else if (!Nodes.getNode(transaction.getState(), name).getAlive()) {
      throw ConvoyException.illegalArgument(
          "node [%s] is down: start it before adding it as a controller".formatted(name));
    } else if (desired.add(name) && desired.size() > MAX_CONTROLLER_COUNT) {
      throw ConvoyException.illegalArgument(
          "a cluster has at most %d controllers".formatted(MAX_CONTROLLER_COUNT));
    }
    transaction.updateCluster(cluster -> cluster.clearControllers().addAllControllers(desired));
  }
}
