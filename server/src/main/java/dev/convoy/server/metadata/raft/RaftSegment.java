package dev.convoy.server.metadata.raft;

import dev.convoy.model.CorruptDataException;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/**
 * A file of Ratis's log: a header, the entries of one term, and zeros. An entry is a varint length,
 * a {@link LogEntryProto}, and the big-endian CRC32C of both.
 *
 * @param lastIndex from the file's name, or {@link #OPEN} for the segment that takes new entries
 */
record RaftSegment(Path path, long firstIndex, long lastIndex) {
  private static final long OPEN = Long.MAX_VALUE;
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
  private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);
  private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;
  private static final int MAX_LENGTH_BYTES = 5;
  private static final int MAX_TERM_END_OFFSET = 32;

  /** What follows the valid entries. */
  enum Tail {
    EMPTY,
    /** The start of an entry, and then only zeros. */
    PREFIX,
    INVALID
  }

  /**
   * The valid entries at the start of a segment.
   *
   * @param lastEntry null if there is none
   * @param configuration the last one among the entries
   * @param syncedBytes the offset of the first entry after the caller's {@code syncedIndex}
   */
  record Content(
      @Nullable LogEntryId lastEntry,
      @Nullable RaftConfigurationProto configuration,
      int syncedBytes,
      int validBytes,
      Tail tail) {}

  private record Frame(LogEntryProto entry, int endOffset) {}

  /** Returns the segments in the order of their entries. */
  static List<RaftSegment> listSegments(Path directory) throws IOException {
    return RaftFileAccess.listNames(directory, NAME).stream()
        .map(
            name ->
                name.group(1) != null
                    ? new RaftSegment(
                        directory.resolve(name.group()), Long.parseLong(name.group(1)), OPEN)
                    : new RaftSegment(
                        directory.resolve(name.group()),
                        Long.parseLong(name.group(2)),
                        Long.parseLong(name.group(3))))
        .sorted(Comparator.comparingLong(RaftSegment::firstIndex))
        .toList();
  }

  boolean isOpen() {
    return lastIndex == OPEN;
  }

  Path getClosedPath(long newLastIndex) {
    return path.resolveSibling("log_" + firstIndex + "-" + newLastIndex);
  }

  /** Returns the term of the segment's entries. It must have one. */
  long readTerm() throws IOException {
    try (InputStream file = Files.newInputStream(path)) {
      CodedInputStream input = CodedInputStream.newInstance(file.readNBytes(MAX_TERM_END_OFFSET));
      input.skipRawBytes(HEADER.length);
      input.readRawVarint32();
      if (input.readTag() != TERM_TAG) {
        throw new IOException("the first entry of " + path + " has no term");
      }
      return input.readUInt64();
    }
  }

  /** Throws a {@link CorruptDataException} if the header or an entry's index is wrong. */
  Content readContent(long syncedIndex) throws IOException {
    byte[] bytes = RaftFileAccess.readFile(path);
    int dataEnd = bytes.length;
    while (dataEnd > 0 && bytes[dataEnd - 1] == 0) {
      dataEnd--;
    }
    // Ratis syncs the header before it writes an entry.
    int headerEnd = Math.min(dataEnd, HEADER.length);
    if (!Arrays.equals(bytes, 0, headerEnd, HEADER, 0, headerEnd)) {
      throw new CorruptDataException(path + " has entries but no header");
    }
    LogEntryId lastEntry = null;
    RaftConfigurationProto configuration = null;
    int offset = HEADER.length;
    int syncedBytes = offset;
    for (long index = firstIndex; index <= lastIndex; index++) {
      Frame frame = readFrame(bytes, offset);
      if (frame == null) {
        Tail tail = offset >= dataEnd ? Tail.EMPTY : classifyTail(bytes, offset, dataEnd);
        return new Content(lastEntry, configuration, syncedBytes, offset, tail);
      }
      if (frame.entry.getIndex() != index) {
        throw new CorruptDataException(
            "%s has entry %d in place of %d".formatted(path, frame.entry.getIndex(), index));
      }
      lastEntry = new LogEntryId(frame.entry.getTerm(), index);
      if (frame.entry.hasConfigurationEntry()) {
        configuration = frame.entry.getConfigurationEntry();
      }
      offset = frame.endOffset;
      syncedBytes = index <= syncedIndex ? offset : syncedBytes;
    }
    // Ratis ignores what follows the last entry of a closed segment.
    return new Content(lastEntry, configuration, syncedBytes, offset, Tail.EMPTY);
  }

  private static Tail classifyTail(byte[] bytes, int startOffset, int endOffset) {
    if (readChecksumOffset(bytes, startOffset) + Integer.BYTES <= endOffset) {
      return Tail.INVALID;
    }
    // A damaged length can reach beyond the entries that follow.
    for (int offset = startOffset + 1; offset < endOffset; offset++) {
      if (readFrame(bytes, offset) != null) {
        return Tail.INVALID;
      }
    }
    return Tail.PREFIX;
  }

  /** Returns the offset after the varint at {@code offset}, which may exceed the array's length. */
  private static int skipLength(byte[] bytes, int offset) {
    int last = offset;
    while (last < bytes.length && bytes[last] < 0 && last - offset < MAX_LENGTH_BYTES - 1) {
      last++;
    }
    return last + 1;
  }

  /** Returns where the length of the entry at {@code offset} puts its checksum. */
  private static long readChecksumOffset(byte[] bytes, int offset) {
    int start = skipLength(bytes, offset);
    long length = 0;
    for (int index = Math.min(start, bytes.length) - 1; index >= offset; index--) {
      length = (length << 7) | (bytes[index] & 0x7F);
    }
    return start + length;
  }

  /** Returns null unless a complete entry with a valid checksum begins at {@code offset}. */
  private static @Nullable Frame readFrame(byte[] bytes, int offset) {
    int start = skipLength(bytes, offset);
    long checksumOffset = readChecksumOffset(bytes, offset);
    if (checksumOffset + Integer.BYTES > bytes.length || bytes[start] != TERM_TAG) {
      return null;
    }
    int end = (int) checksumOffset;
    var checksum = new CRC32C();
    checksum.update(bytes, offset, end - offset);
    if (ByteBuffer.wrap(bytes).getInt(end) != (int) checksum.getValue()) {
      return null;
    }
    try {
      return new Frame(
          LogEntryProto.parser().parseFrom(bytes, start, end - start), end + Integer.BYTES);
    } catch (InvalidProtocolBufferException _) {
      return null;
    }
  }
}
