package dev.convoy.protocol.write;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.Command;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Interprets the names of one request under one cluster state. A follower first awaits its leader's
 * catalog for {@link #listItemsNeedingLeader}. The node then carries out {@link #listPreparations},
 * and a {@link BulkWrite} resolves the names once.
 */
public final class TargetResolution {
  /** What must precede the writes to a name. Among those of its items, the last one holds. */
  public enum Preparation {
    /** The node's state must have every change that was acknowledged before the request. */
    CONFIRM_CATALOG,
    CREATE_STREAM,
    CREATE_STREAM_OR_INDEX;

    public Command createCommand(String name) {
      return Command.newBuilder()
          .setAutoCreate(name)
          .setRequiresDataStream(this == CREATE_STREAM)
          .build();
    }
  }

  private final ClusterState state;
  private final WriteAccess access;
  private final Map<String, WriteTarget> targetsByName = new HashMap<>();

  public TargetResolution(ClusterState state, WriteAccess access) {
    this.state = state;
    this.access = access;
  }

  public static boolean isMissingTarget(ClusterState state, String name) {
    return new WriteTarget(state, name, WriteAccess.UNRESTRICTED).isMissing();
  }

  /**
   * Returns the items that a follower would refuse, or create a local index for, although its
   * leader may have acknowledged a stream, an index or an alias of their name.
   */
  public List<BulkItem> listItemsNeedingLeader(List<BulkItem> items) {
    return items.stream()
        .filter(item -> dependsOnAbsence(item) && !getTarget(item).isCreatedByLeader(item))
        .toList();
  }

  public Map<String, Preparation> listPreparations(List<BulkItem> items) {
    Map<String, Preparation> preparations = new HashMap<>();
    for (BulkItem item : items) {
      if (dependsOnAbsence(item)) {
        preparations.merge(
            item.getTarget(),
            selectPreparation(item),
            BinaryOperator.maxBy(Comparator.naturalOrder()));
      }
    }
    return preparations;
  }

  /** Binds all items of an alias to one member, so that a swap cannot reorder or duplicate them. */
  void resolveItems(List<BulkItem> items) {
    for (BulkItem item : items) {
      if (item.getResult() == null) {
        try {
          getTarget(item).resolveItem(item);
        } catch (ConvoyException refusal) {
          item.fail(refusal);
        }
      }
    }
  }

  /** As {@link #resolveItems} after a wait for a tail, when it is too late to create a target. */
  void resolveItemsAgain(List<BulkItem> items) {
    for (BulkItem item : items) {
      if (item.getResult() == null
          && !OutstandingTails.awaitsFormerLeader(state.cluster())
          && getTarget(item).shouldBeCreated(item)
          && WriteTarget.hasEffectOnNewIndex(item.getWrite())) {
        item.fail(
            ConvoyException.shardUnavailable(
                "[" + item.getTarget() + "] was not created while a former leader was awaited"));
      }
    }
    resolveItems(items);
  }

  /** An item without the privilege on the name that the client sent keeps its later 403. */
  void failPermittedItems(List<BulkItem> items, ConvoyException error) {
    items.stream()
        .filter(item -> item.getResult() == null && getTarget(item).isPermitted(item.getWrite()))
        .forEach(item -> item.fail(error));
  }

  private Preparation selectPreparation(BulkItem item) {
    if (!getTarget(item).shouldBeCreated(item)) {
      return Preparation.CONFIRM_CATALOG;
    }
    return item.hasRequirement(TargetRequirement.DATA_STREAM)
        ? Preparation.CREATE_STREAM
        : Preparation.CREATE_STREAM_OR_INDEX;
  }

  private boolean dependsOnAbsence(BulkItem item) {
    if (item.getResult() != null) {
      return false;
    }
    WriteTarget target = getTarget(item);
    return target.dependsOnAbsence(item) && target.isPermitted(item.getWrite());
  }

  private WriteTarget getTarget(BulkItem item) {
    WriteTarget target = targetsByName.get(item.getTarget());
    if (target == null) {
      target = new WriteTarget(state, item.getTarget(), access);
      targetsByName.put(item.getTarget(), target);
    }
    return target;
  }
}
