package dev.convoy.index.engine.segment;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.document.CompressedBlock;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.TombstoneIndex;
import dev.convoy.index.engine.segment.encoding.HistoryFormat;
import dev.convoy.index.engine.segment.encoding.PackedArray;
import dev.convoy.index.engine.segment.encoding.SegmentInput;
import dev.convoy.model.ByteReader;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.LogLineage;
import dev.convoy.model.ShardId;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A mapped segment file. It starts with one reference and is unmapped when none is left. Any read
 * of its history or columns can throw {@link CorruptDataException}.
 */
public final class Segment implements ColumnSet {
  /**
   * Unmapping a deleted file makes the kernel free its blocks, which must not delay the search that
   * drops the last reference. See {@link #open} for the bound.
   */
  private static final Executor UNMAPPER =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("segment-unmap").daemon().factory());

  private static final BlockingQueue<SegmentInput> PENDING_UNMAPS = new LinkedBlockingQueue<>();
  private static final int MAX_PENDING_UNMAPS = 4096;

  private final SegmentName name;
  private final SegmentInput input;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final Object cacheKey = new Object();
  private final long requiredEnd;
  private final History history;
  private final ShardSnapshot.LoggedMapping mapping;
  private final int decoderStateStart;
  private final int decoderStateEnd;
  private final int replacedCount;
  private final LongArray replacedSeqNos;
  private final int documentCount;
  private final boolean isSorted;
  private final Map<String, LazyColumn> columns = new HashMap<>();
  private final int maxValueCount;
  private final int purgedCount;
  private final boolean endsWithReset;
  private final boolean lacksColumns;
  private volatile SoftReference<@Nullable RecordDecoder> decoder =
      new SoftReference<@Nullable RecordDecoder>(null);

  private volatile @Nullable LogLineage lineage;
  private volatile @Nullable TombstoneIndex tombstones;

  private Segment(SegmentName name, SegmentInput input, ShardId expectedShardId) {
    this.name = name;
    this.input = input;
    ByteReader metadata = input.readMetadata();
    ShardId shardId = metadata.readShardId();
    requiredEnd = metadata.readVarLong();
    history = HistoryFormat.read(input, metadata);
    OtherShardException.checkShard(name, expectedShardId, shardId);
    if (history.firstSeqNo() != name.firstSeqNo() || history.end() != name.end()) {
      throw new CorruptDataException(
          "%s of shard %s holds [%d, %d)"
              .formatted(name, expectedShardId, history.firstSeqNo(), history.end()));
    }
    // Thousands of segments have the same mapping and field names.
    mapping =
        new ShardSnapshot.LoggedMapping(metadata.readVarLong(), metadata.readString().intern());
    decoderStateStart = metadata.readVarInt();
    decoderStateEnd = metadata.readVarInt();
    replacedCount = metadata.readVarInt();
    replacedSeqNos = PackedArray.read(input, metadata);
    // Skips the end of the shard state.
    metadata.readVarInt();
    documentCount = metadata.readVarInt();
    isSorted = metadata.readBoolean();
    while (metadata.readBoolean()) {
      columns.put(metadata.readString().intern(), new LazyColumn(metadata));
    }
    maxValueCount = metadata.readVarInt();
    purgedCount = metadata.readVarInt();
    endsWithReset = metadata.remaining() > 0 && metadata.readBoolean();
    lacksColumns = metadata.remaining() > 0 && metadata.readBoolean();
    if (Math.max(documentCount, replacedCount) > history.operationCount()) {
      throw new CorruptDataException(name + " has more documents or deletions than operations");
    }
  }

  public static Segment open(Path directory, SegmentName name, ShardId shardId) throws IOException {
    // Mapping is faster than unmapping, and the kernel limits the mappings of a process.
    unmapReleasedFiles(MAX_PENDING_UNMAPS);
    var input = new SegmentInput(name.resolvePath(directory));
    try {
      return new Segment(name, input, shardId);
    } catch (RuntimeException failure) {
      input.close();
      throw failure;
    }
  }

  /** Adds a reference. The caller must know that another one is held meanwhile. */
  public void retain() {
    referenceCount.incrementAndGet();
  }

  /**
   * Returns this segment's heap once its columns are open. With 20 fields, 6 to 12 KB were
   * measured.
   */
  public long estimateHeapBytes() {
    return 1024 + 448L * columns.size();
  }

  /** Adds a reference unless the last one has been released. */
  public boolean tryRetain() {
    return referenceCount.updateAndGet(count -> count == 0 ? 0 : count + 1) > 0;
  }

  public void release() {
    if (referenceCount.decrementAndGet() == 0) {
      PENDING_UNMAPS.add(input);
      UNMAPPER.execute(() -> unmapReleasedFiles(0));
    }
  }

  private static void unmapReleasedFiles(int remainingCount) {
    SegmentInput released;
    while (PENDING_UNMAPS.size() > remainingCount && (released = PENDING_UNMAPS.poll()) != null) {
      released.close();
    }
  }

  public SegmentName getName() {
    return name;
  }

  public History getHistory() {
    return history;
  }

  public long getEndDigest() {
    return history.endDigest();
  }

  public long getSizeBytes() {
    return input.getSizeBytes();
  }

  /** Returns the least commit end that includes the deletion of every purged document. */
  public long getRequiredEnd() {
    return requiredEnd;
  }

  public int getPurgedCount() {
    return purgedCount;
  }

  /** Returns the length of the longest array, which determines the heap that a merge needs. */
  public int getMaxValueCount() {
    return Math.max(maxValueCount, history.operationCount());
  }

  public ShardSnapshot.LoggedMapping getMapping() {
    return mapping;
  }

  public DecoderState readDecoderState() {
    ByteReader state =
        CompressedBlock.readFrom(
            new ByteReader(input.copyRange(decoderStateStart, decoderStateEnd)));
    return new DecoderState(
        mapping,
        Arrays.copyOfRange(state.array(), state.position(), state.array().length),
        endsWithReset);
  }

  public boolean endsWithReset() {
    return endsWithReset;
  }

  /**
   * Returns a decoder for the records from the previous reset to this segment's end. It must scan
   * no others.
   */
  public RecordDecoder getDecoder() {
    RecordDecoder result = decoder.get();
    if (result == null) {
      result = RecordDecoder.load(readDecoderState().bytes());
      decoder = new SoftReference<>(result);
    }
    return result;
  }

  /** Returns the lineage of the log up to the end of this segment. */
  public LogLineage getLineage() {
    LogLineage result = lineage;
    if (result == null) {
      result = RecordDecoder.loadWithoutDictionary(readDecoderState().bytes()).getLineage();
      lineage = result;
    }
    return result;
  }

  /** The first call reads the segment's history. */
  public TombstoneIndex getTombstones() {
    TombstoneIndex result = tombstones;
    if (result == null) {
      result = TombstoneIndex.build(getHistory());
      tombstones = result;
    }
    return result;
  }

  public boolean hasReplacedDocuments() {
    return replacedCount > 0;
  }

  public long[] readReplacedSeqNos() {
    long[] seqNos = new long[replacedCount];
    replacedSeqNos.copyTo(seqNos, 0, replacedCount);
    if (Arrays.stream(seqNos).anyMatch(seqNo -> seqNo < 0 || seqNo >= name.end())) {
      throw new CorruptDataException(name + " replaces a sequence number outside its history");
    }
    return seqNos;
  }

  @Override
  public void preloadColumns() {
    columns.forEach(
        (field, column) -> {
          input.preloadRange(column.start, column.end);
          var _ = column.openColumn(field, input);
        });
  }

  public SegmentContent readContent() {
    return new SegmentContent(
        getHistory(), this, purgedCount, requiredEnd, readReplacedSeqNos(), readDecoderState());
  }

  @Override
  public int getDocumentCount() {
    return documentCount;
  }

  @Override
  public boolean isSortedByTimestamp() {
    return isSorted;
  }

  @Override
  public Object getCacheKey() {
    return cacheKey;
  }

  @Override
  public List<String> listFields() {
    checkHasColumns();
    return List.copyOf(columns.keySet());
  }

  @Override
  public @Nullable Column findColumn(String field) {
    LazyColumn column = columns.get(field);
    if (column == null && !field.equals(ID_FIELD)) {
      checkHasColumns();
    }
    return column == null ? null : column.openColumn(field, input);
  }

  /** Returns whether the file has only the history. None of its documents has an explicit id. */
  public boolean lacksColumns() {
    return lacksColumns;
  }

  private void checkHasColumns() {
    if (lacksColumns) {
      throw new IllegalStateException("the columns of segment " + name + " have not been built");
    }
  }

  private static final class LazyColumn {
    private final int start;
    private final int end;
    private final byte[] metadata;
    private volatile @Nullable Column column;

    LazyColumn(ByteReader segmentMetadata) {
      start = segmentMetadata.readVarInt();
      end = segmentMetadata.readVarInt();
      metadata = segmentMetadata.readByteArray();
    }

    Column openColumn(String field, SegmentInput input) {
      Column result = column;
      if (result == null) {
        result = ColumnFormat.readColumn(field, input, new ByteReader(metadata));
        column = result;
      }
      return result;
    }
  }
}
