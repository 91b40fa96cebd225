package dev.convoy.protocol.replication.message;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.VersionRange;
import dev.convoy.model.proto.StoredCommit;
import java.util.Arrays;
import java.util.List;

/**
 * The frames of a session.
 *
 * <p>A frame has a {@link Header} and then messages. A message starts with one varint that holds
 * its type and the subscription's handle. The ordinals of these enums are part of the format.
 */
public final class Wire {
  private static final int FORMAT_VERSION = 2;
  private static final VersionRange READABLE_VERSIONS =
      new VersionRange("a replication frame", 2, FORMAT_VERSION);
  private static final int TYPE_BITS = 3;

  public static final List<ReceiverMessage> RECEIVER_MESSAGES = List.of(ReceiverMessage.values());
  public static final List<SourceMessage> SOURCE_MESSAGES = List.of(SourceMessage.values());

  public enum FrameType {
    FROM_RECEIVER,
    FROM_SOURCE,
    /** The source does not know the session, or missed one of its frames. */
    RESET
  }

  public enum ReceiverMessage {
    SUBSCRIBE,
    UNSUBSCRIBE,
    /** A follower's global checkpoint, for its retention lease. */
    PROGRESS,
    /** Everything up to a source frame is fsynced, for every subscription that is still open. */
    DURABLE,
    /** Returns flow control credit, or takes it back if negative. */
    CONSUMED,
    /** Pulls committed history and asks for a VOUCH. Echoes the time of the previous one. */
    PROBE,
    /** Echoes a CONFIRM: the receiver knows no higher term for any open subscription. */
    CONFIRMED
  }

  public enum SourceMessage {
    START,
    APPEND,
    COMMIT,
    REFUSE,
    COVERAGE,
    /** Dates the committed ends sent so far, for every subscription that is VOUCHED. */
    VOUCH,
    /** Asks for an immediate CONFIRMED. */
    CONFIRM,
    /**
     * The source's completion id for each later VOUCH. A session starts with the initial id, which
     * is the only one below the feature level {@code BRANCHES}.
     */
    COMPLETION
  }

  public enum Mode {
    /** A backup or learner: takes uncommitted records from the primary of its term. */
    VOTER,
    SEARCH_REPLICA,
    FOLLOWER
  }

  public enum Refusal {
    /** The source changed its term or its data. */
    RESUBSCRIBE,
    /** The subscriber is ahead of a source that is itself catching up. */
    SOURCE_BEHIND,
    HISTORY_GONE,
    DIVERGED
  }

  /**
   * Replaces the code of {@link Refusal#HISTORY_GONE} towards a damaged voter. The message then
   * ends with the end of the primary's log.
   */
  public static final int HISTORY_GONE_WITH_END = 4;

  /** The handle of a PROBE after which the receiver may be silent for 45 s. */
  public static final int DORMANT_PROBE_HANDLE = 1;

  /** Whether a VOUCH applies to a subscription. */
  public enum Coverage {
    UNVOUCHED,
    VOUCHED,
    STALE
  }

  /**
   * Each side names the session and numbers its frames from 0, so that a lost or reordered frame
   * ends the session and a frame of another session is never taken for one of this.
   */
  public record Header(FrameType type, long receiverId, long sourceId, long frameNumber) {
    public static Header read(ByteReader input) {
      READABLE_VERSIONS.checkVersion(input.readByte());
      return new Header(
          readEnum(input, FrameType.values()),
          input.readVarLong(),
          input.readVarLong(),
          input.readVarLong());
    }

    /** Returns the frame, and empties {@code messages}. */
    public byte[] buildFrame(ByteWriter messages) {
      var header = new ByteWriter(40);
      header.writeByte(FORMAT_VERSION);
      writeEnum(header, type);
      header.writeVarLong(receiverId);
      header.writeVarLong(sourceId);
      header.writeVarLong(frameNumber);
      byte[] frame = Arrays.copyOf(header.array(), header.length() + messages.length());
      System.arraycopy(messages.array(), 0, frame, header.length(), messages.length());
      messages.truncate(0);
      return frame;
    }
  }

  private Wire() {}

  @SuppressWarnings("EnumOrdinal")
  public static void writeTag(ByteWriter output, Enum<?> type, long handle) {
    output.writeVarLong(handle << TYPE_BITS | type.ordinal());
  }

  public static <T> T decodeType(long tag, List<T> types) {
    return findConstant((int) (tag & ((1 << TYPE_BITS) - 1)), types);
  }

  public static long decodeHandle(long tag) {
    return tag >>> TYPE_BITS;
  }

  @SuppressWarnings("EnumOrdinal")
  public static void writeEnum(ByteWriter output, Enum<?> value) {
    output.writeByte(value.ordinal());
  }

  public static <T> T readEnum(ByteReader input, T[] constants) {
    return findConstant(input.readByte(), Arrays.asList(constants));
  }

  public static StoredCommit readCommit(ByteReader input) {
    try {
      return StoredCommit.parseFrom(input.readByteArray());
    } catch (InvalidProtocolBufferException malformed) {
      throw new CorruptDataException("malformed stored commit: " + malformed.getMessage());
    }
  }

  public static <T> T findConstant(int code, List<T> constants) {
    if (code >= constants.size()) {
      throw new CorruptDataException("code " + code + " is none of " + constants);
    }
    return constants.get(code);
  }
}
