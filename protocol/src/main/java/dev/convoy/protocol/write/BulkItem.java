package dev.convoy.protocol.write;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One item of a write request, from parsing to its result. One thread at a time changes it. */
public final class BulkItem {
  /** The index UUID of an item that goes to whichever index its target names. */
  public static final long ANY_INDEX = 0;

  private static final int MAX_ID_BYTES = 512;

  private String target;
  private final long indexUuid;
  private final WriteItem write;
  private @Nullable Destination destination;
  private @Nullable WriteResult result;
  private @Nullable String forwardedTo;
  private Map<TargetRequirement, Boolean> requirements = Map.of();
  private boolean isAliasMember;

  /** The shard that gave an item its result. {@code shardId} is the one of its generated ids. */
  public record Destination(String indexName, ShardId shardId, int voterCount) {}

  /**
   * {@code target} is an index, a stream or an alias. An invalid combination of options fails the
   * item.
   */
  public BulkItem(String target, WriteItem write) {
    this(target, ANY_INDEX, write);
  }

  /**
   * Creates an item that gets a 409 if {@code target} names another index than {@code indexUuid}.
   */
  public BulkItem(String target, long indexUuid, WriteItem write) {
    this.indexUuid = indexUuid;
    this.target = target;
    this.write = write;
    String violation = findViolation(target, write);
    if (violation != null) {
      fail(
          new ConvoyException(
              ErrorCode.REQUEST_VALIDATION, "Validation Failed: 1: " + violation + ";"));
    }
  }

  public static List<BulkItem> copyWithoutResults(List<BulkItem> items) {
    return items.stream().map(BulkItem::copyWithoutResult).toList();
  }

  private BulkItem copyWithoutResult() {
    var copy = new BulkItem(target, indexUuid, write);
    copy.requirements = requirements;
    copy.isAliasMember = isAliasMember;
    return copy;
  }

  /** Returns null until the item has failed or committed. */
  public @Nullable WriteResult getResult() {
    return result;
  }

  public String getTarget() {
    return target;
  }

  public long getIndexUuid() {
    return indexUuid;
  }

  public WriteItem getWrite() {
    return write;
  }

  public boolean hasRequirement(TargetRequirement requirement) {
    return requirements.getOrDefault(requirement, false);
  }

  /** Sets those of the request's {@code defaults} that the action line neither sets nor lifts. */
  public void inheritRequirements(Map<TargetRequirement, Boolean> defaults) {
    if (requirements.isEmpty()) {
      requirements = defaults;
    } else {
      requirements = new HashMap<>(requirements);
      defaults.forEach(requirements::putIfAbsent);
    }
  }

  public void setRequirements(Map<TargetRequirement, Boolean> newRequirements) {
    requirements = newRequirements;
  }

  /** Returns null if the item failed before it was routed. */
  public @Nullable Destination getDestination() {
    return destination;
  }

  public boolean hasFailedWith(ErrorCode code) {
    return result != null && WriteErrors.hasCode(result, code);
  }

  /** The deletion of an alias's member gives 503, since the alias may have another one by now. */
  public void complete(WriteResult newResult, @Nullable Destination newDestination) {
    result =
        isAliasMember && WriteErrors.hasCode(newResult, ErrorCode.INDEX_NOT_FOUND)
            ? new WriteResult.Failure(
                ConvoyException.shardUnavailable(
                    "the alias's write index [" + target + "] does not exist in this cluster"))
            : newResult;
    destination = newDestination;
  }

  /** Returns whether the target is the member of an alias that the client named. */
  public boolean isAliasMember() {
    return isAliasMember;
  }

  /**
   * Replaces an alias by its member, for all later steps, retries and hops. The alias has met the
   * item's requirements.
   */
  public void resolveAlias(String member) {
    target = member;
    isAliasMember = true;
    requirements = Map.of();
  }

  /** Lets an item that is known not to be stored run again. */
  void clearResult() {
    result = null;
    forwardedTo = null;
  }

  /** Returns the leader cluster that the result concerns, or null if it is this cluster's own. */
  public @Nullable String getForwardedTo() {
    return forwardedTo;
  }

  void setForwardedTo(String leader) {
    forwardedTo = leader;
  }

  public void fail(ConvoyException error) {
    complete(new WriteResult.Failure(error), null);
  }

  private static @Nullable String findViolation(String target, WriteItem write) {
    String id = write.id();
    boolean conditional = write.ifSeqNo() != WriteItem.UNCONDITIONAL;
    if (target.isEmpty()) {
      return "index is missing";
    }
    if (conditional != (write.ifPrimaryTerm() != WriteItem.UNCONDITIONAL)) {
      return "if_seq_no and if_primary_term must be set together";
    }
    if (conditional && (write.ifSeqNo() < 0 || write.ifPrimaryTerm() < 1)) {
      return "if_seq_no must not be negative and if_primary_term must be positive";
    }
    if (conditional && write.type() == WriteItem.Type.CREATE) {
      return "create operations do not support compare and set. use index instead";
    }
    if (write.externalVersion() != null) {
      if (write.type() == WriteItem.Type.CREATE || write.type() == WriteItem.Type.UPDATE) {
        return "only index and delete operations support an external version";
      }
      if (conditional) {
        return "compare and write operations can not use versioning";
      }
      if (id == null) {
        return "an id must be provided if version type or value are set";
      }
    }
    if (id == null) {
      boolean appends =
          write.type() == WriteItem.Type.CREATE || write.type() == WriteItem.Type.INDEX;
      return appends && !conditional ? null : "id is missing";
    }
    if (id.isEmpty()) {
      return "if _id is specified it must not be empty";
    }
    byte[] idBytes = id.getBytes(StandardCharsets.UTF_8);
    if (idBytes.length > MAX_ID_BYTES) {
      return "id is too long, must be no longer than %d bytes but was: %d"
          .formatted(MAX_ID_BYTES, idBytes.length);
    }
    // An unpaired surrogate would be stored as '?' and collide with another id.
    return id.equals(new String(idBytes, StandardCharsets.UTF_8))
        ? null
        : "id is not valid Unicode";
  }
}
