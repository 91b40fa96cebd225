package dev.convoy.protocol.read;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.Json;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.replication.CopyStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.node.ObjectNode;

/**
 * The {@code _freshness} of an answer.
 *
 * @param stalenessNanos an upper bound on the age of any acknowledged write that the answer lacks,
 *     or {@link #UNBOUNDED}
 * @param stale whether the history that a copy needs is gone
 * @param incomplete whether the answer may also lack writes that the leader has yet to get from
 *     another cluster
 */
public record Freshness(long stalenessNanos, boolean stale, boolean incomplete) {
  public static final long UNBOUNDED = Long.MAX_VALUE;
  public static final Freshness CURRENT = new Freshness(0, false, false);

  /** Returns the age of {@code freshAtNanos}, which may be {@link CopyStatus#NEVER}. */
  public static long computeStalenessNanos(long freshAtNanos, long nowNanos) {
    return freshAtNanos == CopyStatus.NEVER ? UNBOUNDED : Math.max(0, nowNanos - freshAtNanos);
  }

  public static Freshness readFrom(ByteReader input) {
    return new Freshness(input.readVarLong(), input.readBoolean(), input.readBoolean());
  }

  public void writeTo(ByteWriter output) {
    output.writeVarLong(stalenessNanos);
    output.writeBoolean(stale);
    output.writeBoolean(incomplete);
  }

  /** Returns the worse of each component. */
  public Freshness combine(Freshness other) {
    return new Freshness(
        Math.max(stalenessNanos, other.stalenessNanos),
        stale || other.stale,
        incomplete || other.incomplete);
  }

  /** Returns the freshness of the same snapshot {@code ageNanos} later. */
  public Freshness addAge(long ageNanos) {
    return new Freshness(
        Math.min(stalenessNanos, UNBOUNDED - ageNanos) + ageNanos, stale, incomplete);
  }

  /** Names the members whose writes the answer can lack although it is not incomplete. */
  public ObjectNode toJson(ClusterInfo cluster) {
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("staleness_ms", getStalenessMillis())
            .put("stale", stale)
            .put("incomplete", incomplete);
    List<String> excludedMembers = cluster.getLeadership().getExcludedMembersList();
    if (!excludedMembers.isEmpty()) {
      excludedMembers.forEach(json.putArray("excluded_members")::add);
    }
    return json;
  }

  public long getStalenessMillis() {
    return Math.ceilDiv(stalenessNanos, TimeUnit.MILLISECONDS.toNanos(1));
  }
}
