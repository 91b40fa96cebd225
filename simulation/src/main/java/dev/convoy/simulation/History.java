package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.Branch;
import dev.convoy.model.Epochs;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.TimeRanges;
import dev.convoy.model.WriteResult;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.proto.TimeRangeSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * The immutable contents of a shard up to one record; it stands in for the search index. Only the
 * primary that logs a record creates its instance, so equal contents are identical objects.
 */
final class History {
  static final History EMPTY = new History();

  final RecordBatch lastRecord;
  final Branch branch;
  final long digest;
  final HighWaterMarks marks;

  /** The type of each field that the log has mapped. */
  final Map<String, String> mapping;

  /** The results of the request that the last record logs. */
  final List<WriteResult> results;

  /** The records that the last log record wrote. */
  final Map<String, DocumentRecord> changes;

  /** The regions in which a copy has received the last record as committed. */
  final Set<String> committedRegions = new HashSet<>(4);

  /** The end of the last reset, or 0. */
  final long lastResetEnd;

  /** How many documents the log has replaced or deleted, and how many tombstones it has logged. */
  final long garbageCount;

  final long tombstoneCount;

  private final @Nullable History parent;
  private final LogLineage lineage;
  private final PMap<String, DocumentRecord> records;

  private History() {
    lastRecord = RecordBatch.empty(0);
    branch = Branch.NONE;
    digest = 0;
    marks = HighWaterMarks.EMPTY;
    mapping = Map.of();
    results = List.of();
    changes = Map.of();
    parent = null;
    lastResetEnd = 0;
    garbageCount = 0;
    tombstoneCount = 0;
    lineage = LogLineage.EMPTY;
    records = TreePMap.empty();
  }

  History(History parent, RecordBatch record, SimulatedRecord plan) {
    RecordCursor cursor = record.openCursor();
    cursor.next();
    this.parent = parent;
    lastRecord = record;
    branch = plan.getBranch().dropTerm();
    digest = record.extendDigest(parent.digest);
    lineage = parent.lineage.addRecord(cursor).addMarks(plan.marks);
    marks = lineage.getMarks();
    mapping = plan.mapping;
    results = plan.results;
    changes = plan.changes;
    records = parent.records.plusAll(changes);
    lastResetEnd = plan.endsWithReset ? record.end() : parent.lastResetEnd;
    garbageCount =
        parent.garbageCount
            + changes.keySet().stream().filter(id -> parent.findRecord(id).isLive()).count();
    tombstoneCount =
        parent.tombstoneCount
            + changes.values().stream().filter(change -> !change.isLive()).count();
  }

  /** Returns the longest prefix that ends at or before {@code end}. */
  History getPrefix(long end) {
    History prefix = end == 0 ? EMPTY : this;
    while (prefix.getEnd() > end) {
      prefix = prefix.getParent();
    }
    return prefix;
  }

  long getEnd() {
    return lastRecord.end();
  }

  History getParent() {
    return requireNonNull(parent);
  }

  /** {@link DocumentChecker} verifies that marks claim no write that the records lack. */
  boolean containsWrites(History other) {
    return marks.getEnd(other.branch) >= other.getEnd();
  }

  Stream<DocumentRecord> streamDocuments() {
    return records.values().stream().filter(DocumentRecord::isLive);
  }

  /** Returns the prefixes that end after {@code seqNo}, shortest first. */
  List<History> listRecordsFrom(long seqNo) {
    List<History> prefixes = new ArrayList<>();
    for (History prefix = this; prefix.getEnd() > seqNo; prefix = prefix.getParent()) {
      prefixes.add(prefix);
    }
    return prefixes.reversed();
  }

  LogLineage getLineage() {
    return lineage;
  }

  @Nullable HistorySlice readHistory(long fromSeqNo, int maxBytes) {
    List<History> suffix = listRecordsFrom(fromSeqNo);
    History prefix = suffix.isEmpty() ? this : suffix.getFirst().getParent();
    if (prefix.getEnd() != fromSeqNo) {
      return null;
    }
    List<RecordBatch> batches = new ArrayList<>(List.of(RecordBatch.empty(fromSeqNo)));
    int byteCount = 0;
    for (int index = 0; index < suffix.size() && (index == 0 || byteCount < maxBytes); index++) {
      batches.add(suffix.get(index).lastRecord);
      byteCount += batches.getLast().bytes().length;
    }
    return new HistorySlice(prefix.digest, RecordBatch.concatenate(batches));
  }

  TimeRangeSet scanTimeRanges(TimeRangeSet excluded) {
    var ranges = new TimeRanges.Builder();
    listRecordsFrom(0).stream()
        .flatMap(prefix -> prefix.changes.values().stream())
        .map(record -> record.origins().event())
        .filter(
            event -> event.isPresent() && !TimeRanges.contains(excluded, event.timestampMillis()))
        .forEach(event -> ranges.add(event.timestampMillis()));
    return ranges.build();
  }

  DocumentRecord findRecord(String id) {
    return records.getOrDefault(id, DocumentRecord.createAbsent(id));
  }

  SortedMap<Long, String> listIdsBySeqNo(RecordBatch batch) {
    var ids = new TreeMap<Long, String>();
    for (History prefix : listRecordsFrom(batch.firstSeqNo())) {
      if (prefix.getEnd() > batch.end()) {
        break;
      }
      long seqNo = prefix.lastRecord.firstSeqNo();
      for (String id : prefix.changes.keySet()) {
        ids.put(seqNo++, id);
      }
    }
    return ids;
  }

  @Override
  public String toString() {
    return "history(end %d, branch %s/%x, digest %08x)"
        .formatted(getEnd(), Epochs.format(branch.epoch()), branch.incarnation(), digest >>> 32);
  }
}
