package dev.convoy.server.write;

import dev.convoy.model.Branch;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.PackedId;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.WriteResult.Success;
import dev.convoy.protocol.request.ClockTime;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The payloads of {@code SHARD_WRITE}. The transport compresses and checksums them.
 *
 * <pre>
 * request  = version, header length, header, sources
 * header   = count, (shard, term, request id, retry position, [check round, is shared], [count, item*])*, [lease id, expiry]
 * item     = type and flags, [id], [if_seq_no, if_primary_term], [checked timestamp], [external version], [dynamic templates], source length
 * response = version, count, (COMMITTED* [branch] end count result* | RETRY possiblyLogged | FAILED error)*, [clock reading]
 * result   = SUCCESSOR | FAILURE error | REPETITION | outcome epoch term (end - seqNo) version
 * </pre>
 *
 * A write whose list of id checks is the same object as the previous write's shares it. Sources are
 * contiguous so that binary fields do not interrupt the compressor's matches. A successor equals
 * the previous success with the next sequence number, which is the usual result. A repetition
 * equals the preceding failure. A branch is omitted if it equals the previous one, and the epoch
 * and term of a result are sent as their XOR with it. Branches and timestamps occur only from the
 * feature level {@code BRANCHES} on. Releases up to 0.4.0 neither send nor read the lease and the
 * clock reading.
 */
final class ShardWriteCodec {
  private static final int VERSION = 2;

  /** Only a request with a check round above 0, or with shared checks, has it. */
  private static final int EXTENDED_VERSION = 3;

  private static final int TYPE_MASK = 0b11;
  private static final int HAS_ID = 0b100;
  private static final int HAS_CONDITION = 0b1000;
  private static final int OMITS_SOURCE = 0b10000;
  private static final int HAS_CHECKED_MILLIS = 0b100000;
  private static final int ALLOWS_INCOMPLETE = 0b1000000;
  private static final int HAS_EXTERNAL_VERSION = 0b10000000;
  private static final int HAS_DYNAMIC_TEMPLATES = 0b100000000;

  private static final int COMMITTED = 0;
  private static final int RETRY = 1;
  private static final int FAILED = 2;
  private static final int COMMITTED_IN_NEW_BRANCH = 3;
  private static final int COMMITTED_IN_SAME_BRANCH = 4;

  private static final int SUCCESSOR = 0;
  private static final int FAILURE = 1;
  private static final int REPETITION = 2;
  private static final int FIRST_OUTCOME = 3;

  private static final List<WriteItem.Type> TYPES = List.of(WriteItem.Type.values());
  private static final List<WriteResult.Outcome> OUTCOMES = List.of(WriteResult.Outcome.values());
  private static final Success NO_SUCCESS = new Success(WriteResult.Outcome.NOOP, 0, 0, 0, 0);
  private static final int TYPICAL_WRITE_BYTES = 32;

  private ShardWriteCodec() {}

  static byte[] encodeRequest(List<ShardWrite> writes) {
    var header = new ByteWriter(writes.size() * TYPICAL_WRITE_BYTES);
    int sourceBytes = 0;
    boolean isExtended =
        IntStream.range(0, writes.size())
            .anyMatch(index -> writes.get(index).checkRound() != 0 || sharesChecks(writes, index));
    header.writeVarLong(writes.size());
    for (int index = 0; index < writes.size(); index++) {
      ShardWrite write = writes.get(index);
      header.writeShardId(write.shardId());
      header.writeVarLong(write.term());
      header.writeVarLong(write.requestId().sessionId());
      header.writeVarLong(write.requestId().number());
      header.writeZigZag(write.retryFromSeqNo());
      if (isExtended) {
        header.writeVarLong(write.checkRound());
        header.writeBoolean(sharesChecks(writes, index));
        if (sharesChecks(writes, index)) {
          continue;
        }
      }
      header.writeVarLong(write.items().size());
      for (WriteItem item : write.items()) {
        writeItemHeader(header, item);
        sourceBytes += item.sourceLength();
      }
    }
    LeaseGrant lease = writes.isEmpty() ? null : writes.getFirst().lease();
    if (lease != null) {
      header.writeLong(lease.leaseId());
      writeTime(header, lease.expiry());
    }
    // The size is exact, so the backing array is the payload and the sources are copied once.
    var output = new ByteWriter(1 + Long.BYTES + header.length() + sourceBytes);
    output.writeByte(isExtended ? EXTENDED_VERSION : VERSION);
    output.writeLong(header.length());
    output.writeBytes(header.array(), 0, header.length());
    for (ShardWrite write : writes) {
      for (WriteItem item : write.items()) {
        if (!item.isSourceOmitted()) {
          output.writeBytes(item.buffer(), item.sourceOffset(), item.sourceLength());
        }
      }
    }
    return output.array();
  }

  /** The items' sources are ranges of {@code payload}. */
  static List<ShardWrite> decodeRequest(byte[] payload) {
    var sources = new ByteReader(payload);
    boolean isExtended = readVersion(sources, EXTENDED_VERSION) == EXTENDED_VERSION;
    int headerLength = (int) sources.readLong();
    var header = new ByteReader(payload, sources.skip(headerLength), headerLength);
    int writeCount = header.readCount();
    List<ShardWrite> writes = new ArrayList<>(writeCount);
    for (int i = 0; i < writeCount; i++) {
      ShardId shardId = header.readShardId();
      long term = header.readVarLong();
      var requestId = new RequestId(header.readVarLong(), header.readVarLong());
      long retryFromSeqNo = header.readZigZag();
      int checkRound = isExtended ? header.readVarInt() : 0;
      List<WriteItem> items;
      if (isExtended && header.readBoolean()) {
        if (writes.isEmpty()) {
          throw new CorruptDataException("the first shard write cannot share id checks");
        }
        items = writes.getLast().items();
      } else {
        items = readItems(header, sources);
      }
      writes.add(new ShardWrite(shardId, term, requestId, retryFromSeqNo, checkRound, null, items));
    }
    if (header.remaining() > 0) {
      var lease = new LeaseGrant(header.readLong(), readTime(header));
      writes.replaceAll(write -> write.withLease(lease));
    }
    return writes;
  }

  static byte[] encodeResponses(List<ShardWriteResponse> responses, ClockTime clockReading) {
    var output = new ByteWriter(responses.size() * TYPICAL_WRITE_BYTES);
    output.writeByte(VERSION);
    output.writeVarLong(responses.size());
    Branch previousBranch = Branch.NONE;
    for (ShardWriteResponse response : responses) {
      switch (response) {
        case ShardWriteResponse.Committed committed -> {
          Branch branch = committed.branch();
          if (branch == null) {
            output.writeByte(COMMITTED);
          } else if (branch.equals(previousBranch)) {
            output.writeByte(COMMITTED_IN_SAME_BRANCH);
          } else {
            output.writeByte(COMMITTED_IN_NEW_BRANCH);
            branch.writeTo(output);
            previousBranch = branch;
          }
          writeCommitted(output, committed);
        }
        case ShardWriteResponse.Retry retry -> {
          output.writeByte(RETRY);
          output.writeBoolean(retry.possiblyLogged());
        }
        case ShardWriteResponse.Failed failed -> {
          output.writeByte(FAILED);
          writeError(output, failed.error());
        }
      }
    }
    writeTime(output, clockReading);
    return output.toByteArray();
  }

  static List<ShardWriteResponse> decodeResponses(
      byte[] payload, Consumer<ClockTime> onClockReading) {
    var input = new ByteReader(payload);
    var _ = readVersion(input, VERSION);
    int count = input.readCount();
    List<ShardWriteResponse> responses = new ArrayList<>(count);
    Branch branch = Branch.NONE;
    for (int i = 0; i < count; i++) {
      int kind = input.readByte();
      if (kind == COMMITTED_IN_NEW_BRANCH) {
        branch = Branch.readFrom(input);
      }
      responses.add(
          switch (kind) {
            case COMMITTED -> readCommitted(input, null);
            case COMMITTED_IN_NEW_BRANCH, COMMITTED_IN_SAME_BRANCH -> readCommitted(input, branch);
            case RETRY -> new ShardWriteResponse.Retry(input.readBoolean());
            case FAILED -> new ShardWriteResponse.Failed(readError(input));
            default -> throw new CorruptDataException("unknown shard response kind " + kind);
          });
    }
    if (input.remaining() > 0) {
      onClockReading.accept(readTime(input));
    }
    return responses;
  }

  private static void writeTime(ByteWriter output, ClockTime time) {
    output.writeLong(time.clockId());
    output.writeLong(time.nanos());
  }

  private static ClockTime readTime(ByteReader input) {
    return new ClockTime(input.readLong(), input.readLong());
  }

  private static int readVersion(ByteReader input, int maxVersion) {
    int version = input.readByte();
    if (version < VERSION || version > maxVersion) {
      throw new CorruptDataException("unknown shard write format version " + version);
    }
    return version;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean sharesChecks(List<ShardWrite> writes, int index) {
    List<WriteItem> items = writes.get(index).items();
    return index > 0
        && items == writes.get(index - 1).items()
        && !items.isEmpty()
        && items.stream().allMatch(WriteItem::isSourceOmitted);
  }

  private static List<WriteItem> readItems(ByteReader header, ByteReader sources) {
    int itemCount = header.readCount();
    List<WriteItem> items = new ArrayList<>(itemCount);
    for (int index = 0; index < itemCount; index++) {
      items.add(readItem(header, sources));
    }
    return items;
  }

  private static void writeItemHeader(ByteWriter header, WriteItem item) {
    String id = item.id();
    boolean conditional = item.ifSeqNo() != WriteItem.UNCONDITIONAL;
    boolean hasCheckedMillis = item.checkedMillis() != WriteItem.ANY_TIMESTAMP;
    header.writeVarLong(
        TYPES.indexOf(item.type())
            | (id == null ? 0 : HAS_ID)
            | (conditional ? HAS_CONDITION : 0)
            | (item.isSourceOmitted() ? OMITS_SOURCE : 0)
            | (hasCheckedMillis ? HAS_CHECKED_MILLIS : 0)
            | (item.allowsIncomplete() ? ALLOWS_INCOMPLETE : 0)
            | (item.externalVersion() == null ? 0 : HAS_EXTERNAL_VERSION)
            | (item.dynamicTemplates().isEmpty() ? 0 : HAS_DYNAMIC_TEMPLATES));
    if (id != null) {
      PackedId.writeTo(header, id);
    }
    if (conditional) {
      header.writeVarLong(item.ifSeqNo());
      header.writeVarLong(item.ifPrimaryTerm());
    }
    if (hasCheckedMillis) {
      header.writeZigZag(item.checkedMillis());
    }
    if (item.externalVersion() != null) {
      item.externalVersion().writeTo(header);
    }
    if (!item.dynamicTemplates().isEmpty()) {
      header.writeVarLong(item.dynamicTemplates().size());
      item.dynamicTemplates()
          .forEach(
              (path, name) -> {
                header.writeString(path);
                header.writeString(name);
              });
    }
    header.writeVarLong(item.sourceLength());
  }

  private static WriteItem readItem(ByteReader header, ByteReader sources) {
    int flags = header.readVarInt();
    String id = (flags & HAS_ID) == 0 ? null : PackedId.readFrom(header);
    boolean conditional = (flags & HAS_CONDITION) != 0;
    long ifSeqNo = conditional ? header.readVarLong() : WriteItem.UNCONDITIONAL;
    long ifPrimaryTerm = conditional ? header.readVarLong() : WriteItem.UNCONDITIONAL;
    long checkedMillis =
        (flags & HAS_CHECKED_MILLIS) == 0 ? WriteItem.ANY_TIMESTAMP : header.readZigZag();
    ExternalVersion version =
        (flags & HAS_EXTERNAL_VERSION) == 0 ? null : ExternalVersion.readFrom(header);
    Map<String, String> templates =
        (flags & HAS_DYNAMIC_TEMPLATES) == 0 ? Map.of() : readTemplates(header);
    int length = header.readVarInt();
    WriteItem.Type type = TYPES.get(flags & TYPE_MASK);
    var item =
        new WriteItem(
                type, id, ifSeqNo, ifPrimaryTerm, sources.array(), sources.skip(length), length)
            .withExternalVersion(version)
            .withDynamicTemplates(templates);
    if ((flags & OMITS_SOURCE) != 0) {
      return item.toIdCheck(checkedMillis);
    }
    return (flags & ALLOWS_INCOMPLETE) == 0 ? item : item.allowIncomplete();
  }

  private static Map<String, String> readTemplates(ByteReader header) {
    Map<String, String> namesByPath = new TreeMap<>();
    for (int remaining = header.readCount(); remaining > 0; remaining--) {
      namesByPath.put(header.readString(), header.readString());
    }
    return namesByPath;
  }

  private static void writeCommitted(ByteWriter output, ShardWriteResponse.Committed committed) {
    Branch base = Objects.requireNonNullElse(committed.branch(), Branch.NONE);
    output.writeVarLong(committed.committedEnd());
    output.writeVarLong(committed.results().size());
    Success previous = NO_SUCCESS;
    WriteResult precedingResult = null;
    for (WriteResult result : committed.results()) {
      boolean isRepeated = result.equals(precedingResult);
      switch (result) {
        case WriteResult.Failure _ when isRepeated -> output.writeByte(REPETITION);
        case WriteResult.Failure failure -> {
          output.writeByte(FAILURE);
          writeError(output, failure.error());
        }
        case Success success -> {
          if (success.equals(createSuccessor(previous))) {
            output.writeByte(SUCCESSOR);
          } else {
            output.writeByte(FIRST_OUTCOME + OUTCOMES.indexOf(success.outcome()));
            output.writeVarLong(success.epoch() ^ base.epoch());
            output.writeVarLong(success.term() ^ base.incarnation());
            output.writeZigZag(committed.committedEnd() - success.seqNo());
            output.writeVarLong(success.version());
          }
          previous = success;
        }
      }
      precedingResult = result;
    }
  }

  private static ShardWriteResponse readCommitted(ByteReader input, @Nullable Branch branch) {
    Branch base = Objects.requireNonNullElse(branch, Branch.NONE);
    long committedEnd = input.readVarLong();
    int count = input.readCount();
    List<WriteResult> results = new ArrayList<>(count);
    Success previous = NO_SUCCESS;
    for (int i = 0; i < count; i++) {
      int kind = input.readByte();
      if (kind == FAILURE) {
        results.add(new WriteResult.Failure(readError(input)));
      } else if (kind == REPETITION && i > 0) {
        results.add(results.getLast());
      } else {
        previous =
            kind == SUCCESSOR
                ? createSuccessor(previous)
                : readSuccess(input, kind, committedEnd, base);
        results.add(previous);
      }
    }
    return new ShardWriteResponse.Committed(results, committedEnd, branch);
  }

  private static Success readSuccess(ByteReader input, int kind, long committedEnd, Branch base) {
    if (kind < FIRST_OUTCOME || kind - FIRST_OUTCOME >= OUTCOMES.size()) {
      throw new CorruptDataException("unknown write result kind " + kind);
    }
    return new Success(
        OUTCOMES.get(kind - FIRST_OUTCOME),
        input.readVarLong() ^ base.epoch(),
        input.readVarLong() ^ base.incarnation(),
        committedEnd - input.readZigZag(),
        input.readVarLong());
  }

  private static Success createSuccessor(Success result) {
    return new Success(
        result.outcome(), result.epoch(), result.term(), result.seqNo() + 1, result.version());
  }

  private static void writeError(ByteWriter output, ConvoyException error) {
    output.writeVarLong(error.getStatus());
    output.writeString(error.getType());
    output.writeString(error.getReason());
  }

  private static ConvoyException readError(ByteReader input) {
    return new ConvoyException(input.readVarInt(), input.readString(), input.readString());
  }
}
