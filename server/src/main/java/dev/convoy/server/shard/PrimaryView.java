package dev.convoy.server.shard;

import static java.util.Objects.requireNonNull;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.document.EventTimestamps;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.LogLineage;
import dev.convoy.model.TimeRanges;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.TimeRangeSet;
import dev.convoy.protocol.write.RetryDetector;
import dev.convoy.protocol.write.WriteAdmission;
import dev.convoy.server.copy.WriterTask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A primary's shard as of the last record that it prepared. It reads through the writer while that
 * is open, and otherwise from the index, so that an id check in an old generation opens no writer.
 * Guarded by the copy's writer lock, except for the reads of the applied log.
 */
final class PrimaryView implements WriteAdmission.Documents, RetryDetector.Log {
  private static final int HISTORY_READ_BYTES = 1 << 20;

  private final ShardIndex shardIndex;
  private final Predicate<String> mayHoldId;
  private long preparedEnd;
  private @Nullable ShardWriter writer;

  private boolean wasWriterUsed;

  /** The ids of a replay are all present, so {@link #mayHoldId} would only add a lookup to each. */
  private boolean wasLastIdFound;

  /** {@code mayHoldId} excludes ids from the applied log without loading the shard. */
  PrimaryView(ShardIndex shardIndex, long inheritedEnd, Predicate<String> mayHoldId) {
    this.mayHoldId = mayHoldId;
    this.shardIndex = shardIndex;
    this.preparedEnd = inheritedEnd;
  }

  long getPreparedEnd() {
    return preparedEnd;
  }

  boolean isApplied() {
    return shardIndex.getAppliedEnd() >= preparedEnd;
  }

  /** Without a writer, documents may be read only once the index has every prepared record. */
  boolean isReadable() {
    return writer != null || isApplied();
  }

  ShardWriter openWriter(long epoch, long term) {
    if (writer == null) {
      writer = shardIndex.openWriter(epoch, term);
    }
    wasWriterUsed = true;
    return writer;
  }

  /**
   * Runs {@code task} on the open writer. A task that throws may have added dictionary entries
   * which the log lacks, and later records would decode wrongly, so the writer is then discarded.
   */
  ShardWriter.Preparation runTask(WriterTask task, IndexInfo index) throws IOException {
    ShardWriter current = requireNonNull(writer);

    writer = null;
    ShardWriter.Preparation preparation = task.prepare(current, index);
    writer = current;
    preparedEnd = current.getPreparedEnd();

    return preparation;
  }

  /** Returns whether the writer was used since the previous call. */
  boolean pollWriterUsed() {
    boolean wasUsed = wasWriterUsed;
    wasWriterUsed = false;
    return wasUsed;
  }

  void removeAppliedRecords() {
    if (writer != null) {
      writer.removeAppliedRecords();
    }
  }

  void discardWriter() {
    writer = null;
    shardIndex.releaseWriter();
  }

  LogLineage getLineage() throws IOException {
    return writer != null ? writer.getLineage() : shardIndex.getLineage();
  }

  @Override
  public long getAppliedEnd() {
    return shardIndex.getAppliedEnd();
  }

  @Override
  public @Nullable HistorySlice readHistory(long fromSeqNo) throws IOException {
    return shardIndex.readHistory(fromSeqNo, HISTORY_READ_BYTES);
  }

  @Override
  public long getEpoch(long seqNo) throws IOException {
    return getLineage().getBranch(seqNo).epoch();
  }

  @Override
  public List<WriteAdmission.@Nullable Document> findDocuments(List<String> ids, IndexInfo index)
      throws IOException {
    EventTimestamps timestamps = EventTimestamps.forIndex(index);
    List<WriteAdmission.@Nullable Document> documents = new ArrayList<>(ids.size());
    for (String id : ids) {
      StoredDocument stored = writer != null ? writer.findDocument(id) : findAppliedDocument(id);
      documents.add(
          stored == null
              ? null
              : new WriteAdmission.Document(
                  stored.version(),
                  index.getStream().isEmpty()
                      ? OptionalLong.empty()
                      : timestamps.findMillis(stored.source(), 0, stored.source().length)));
    }
    return documents;
  }

  @Override
  public TimeRangeSet findTimeRanges(List<WriteItem> items, IndexInfo index) {
    EventTimestamps timestamps = EventTimestamps.forIndex(index);
    var ranges = new TimeRanges.Builder();
    items.forEach(item -> timestamps.findMillis(item).ifPresent(ranges::add));
    return ranges.build();
  }

  private @Nullable StoredDocument findAppliedDocument(String id) throws IOException {
    // The filters of mapped segments take 1 us per id, and the term directory 9 us.
    StoredDocument stored =
        wasLastIdFound || shardIndex.isLookupCheap() || mayHoldId.test(id)
            ? shardIndex.findDocument(id)
            : null;
    wasLastIdFound = stored != null;
    return stored;
  }
}
