package dev.convoy.index.search.aggregator;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Values;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.index.search.match.MergedTerms;
import dev.convoy.index.search.match.TermMerge;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * One key per distinct term of a shard's matches.
 *
 * <p>The first keys are the ordinals of a <em>base</em> that needs no work per search: the only
 * segment with matches, or the cached {@link MergedTerms}. The other terms that the matches have,
 * as in a tail or a new segment, get the following keys, also in term order.
 */
final class TermKeys implements KeySource {
  /** Reading a term's document frequency costs about as much as counting this many documents. */
  private static final int MIN_DOCUMENTS_PER_TERM = 128;

  /** With this many matches per term, nearly every term occurs, so no pass finds out which. */
  private static final int MIN_MATCHES_PER_TERM = 8;

  /** A hash table replaces the array of a segment's keys if fewer than one in this many occur. */
  private static final int MAX_ARRAY_SPARSITY = 64;

  private static final int TERM_BYTES = 64;

  private final ValueSource source;
  private final SearchBudget budget;
  private final @Nullable MergedTerms merged;
  private final @Nullable InvertedIndex onlySegment;
  private final InvertedIndex.TermReader baseReader;
  private final int baseCount;

  /** By the ordinal of the leaf. Null if its ids are keys, or if it has no terms. */
  private final @Nullable IdMap[] idMaps;

  private final List<InvertedIndex.TermReader> extraReaders = new ArrayList<>();

  /** For each key after the base: its index in {@link #extraReaders} above its id. */
  private final LongArrayList extraTerms = new LongArrayList();

  private int missingKey;

  /** The terms that {@link #prepareKeys} has read from segments. */
  private final IntObjectHashMap<BytesRef> preparedTerms = new IntObjectHashMap<>();

  /** The keys of a segment's term ids, in one of two forms. */
  @SuppressWarnings("ArrayRecordComponent") // The record is never compared.
  private record IdMap(int @Nullable [] dense, @Nullable IntIntHashMap sparse) {
    int getKey(int id) {
      return dense != null ? dense[id] : Objects.requireNonNull(sparse).get(id);
    }

    void putKey(int id, int key) {
      if (dense != null) {
        dense[id] = key;
      } else {
        Objects.requireNonNull(sparse).put(id, key);
      }
    }
  }

  private TermKeys(
      ValueSource source,
      ShardContext shard,
      @Nullable MergedTerms merged,
      @Nullable InvertedIndex onlySegment) {
    this.source = source;
    this.budget = shard.getBudget();
    this.merged = merged;
    this.onlySegment = onlySegment;
    this.idMaps = new IdMap[shard.listLeaves().size()];
    if (onlySegment != null) {
      baseReader = onlySegment.openTermReader();
      baseCount = onlySegment.getStatistics().termCount();
    } else {
      baseReader = ordinal -> Objects.requireNonNull(merged).readTerm(ordinal);
      baseCount = merged == null ? 0 : merged.getCount();
    }
  }

  static TermKeys open(ValueSource source, ShardContext shard) throws IOException {
    List<InvertedIndex> segments = new ArrayList<>();
    int[] matchCounts = new int[shard.listLeaves().size()];
    for (DocumentSet matches : shard.listMatches()) {
      matchCounts[matches.getLeaf().ord] = matches.getCount();
      InvertedIndex index = findTerms(source, matches.getLeaf());
      if (index != null && !ColumnValues.isTail(matches.getLeaf().reader())) {
        segments.add(index);
      }
    }
    var keys =
        new TermKeys(
            source,
            shard,
            segments.size() > 1
                ? MergedTerms.getOrMerge(
                    source.field(),
                    shard.getSearcher(),
                    leaf -> matchCounts[leaf.ord],
                    shard.getBudget())
                : null,
            segments.size() == 1 ? segments.getFirst() : null);
    keys.resolveOtherTerms(shard);
    return keys;
  }

  @Override
  public long getMinKey() {
    return 0;
  }

  @Override
  public long getMaxKey() {
    return baseCount + extraTerms.size() - 1L;
  }

  @Override
  public Reader openSegment(LeafReaderContext leaf, SearchBudget sliceBudget) {
    ColumnValues column = source.openColumn(leaf, sliceBudget);
    IdMap map = idMaps[leaf.ord];
    int[] dense = map == null ? null : map.dense;
    boolean hasMissingTerm = source.missingTerm() != null;
    return (batch, keys) -> {
      int count = column.readBatch(batch);
      long[] values = column.getValues();
      if (dense != null && !hasMissingTerm) {
        for (int i = 0; i < count; i++) {
          values[i] = dense[(int) values[i]];
        }
      } else if (map != null) {
        for (int i = 0; i < count; i++) {
          values[i] =
              values[i] == ValueSource.MISSING_TERM_ID ? missingKey : map.getKey((int) values[i]);
        }
      } else if (hasMissingTerm) {
        long offset = (long) missingKey - ValueSource.MISSING_TERM_ID;
        for (int i = 0; i < count; i++) {
          values[i] += (values[i] >> 63) & offset;
        }
      }
      keys.setValues(column, count);
    };
  }

  @Override
  public boolean tryCountSegment(LeafReaderContext leaf, CountVisitor visitor) {
    InvertedIndex index = findTerms(source, leaf);
    int maxDoc = leaf.reader().maxDoc();
    if (index == null
        || ColumnValues.isTail(leaf.reader())
        || index.getStatistics().termCount() > maxDoc / MIN_DOCUMENTS_PER_TERM) {
      return false;
    }
    IdMap map = idMaps[leaf.ord];
    for (int id = 0; id < index.getStatistics().termCount(); id++) {
      visitor.visitCount(map == null ? id : map.getKey(id), index.getPostings(id).docFreq());
    }
    int missingCount = maxDoc - index.getStatistics().documentCount();
    if (source.missingTerm() != null && missingCount > 0) {
      visitor.visitCount(missingKey, missingCount);
    }
    return true;
  }

  /** A segment's terms are compressed in blocks, so it reads them once and in order. */
  @Override
  public void prepareKeys(long[] keys) {
    int firstKey = merged == null ? 0 : baseCount;
    int[] ascending =
        Arrays.stream(keys).filter(key -> key >= firstKey).mapToInt(key -> (int) key).toArray();
    Arrays.sort(ascending);
    preparedTerms.ensureCapacity(Math.min(ascending.length, baseCount + extraTerms.size()));
    for (int key : ascending) {
      if (!preparedTerms.containsKey(key)) {
        BytesRef term = BytesRef.deepCopyOf(readTerm(key));
        budget.reserveBytes(TERM_BYTES + term.length);
        preparedTerms.put(key, term);
      }
    }
  }

  @Override
  public void writeKey(long key, ByteWriter output) {
    BytesRef term = preparedTerms.get((int) key);
    Values.writeTerm(output, source.type(), term == null ? readTerm((int) key) : term);
  }

  @Override
  public boolean hasOrderedKeys() {
    return baseCount == 0 || extraTerms.isEmpty();
  }

  @Override
  public int compareKeys(long left, long right) {
    // The two terms have different readers, so both stay valid.
    return (left < baseCount) == (right < baseCount)
        ? Long.compare(left, right)
        : readTerm((int) left).compareTo(readTerm((int) right));
  }

  @Override
  public int @Nullable [] listKeysInOrder() {
    if (baseCount == 0 || extraTerms.isEmpty()) {
      return null;
    }
    var order = new int[baseCount + extraTerms.size()];
    int count = 0;
    int baseKey = 0;
    for (int extraKey = baseCount; extraKey < order.length; extraKey++) {
      for (int end = findBaseKeyAbove(extraKey, baseKey); baseKey < end; baseKey++) {
        order[count++] = baseKey;
      }
      order[count++] = extraKey;
    }
    while (baseKey < baseCount) {
      order[count++] = baseKey++;
    }
    return order;
  }

  /** Searches upward from {@code start} in doubling steps, and then by bisection. */
  private int findBaseKeyAbove(int extraKey, int start) {
    int low = start;
    int high = baseCount;
    for (long step = 1; low < high; step = Math.min(2 * step, baseCount)) {
      int probe = (int) Math.min(low + step - 1, (low + high) >>> 1);
      if (compareKeys(probe, extraKey) < 0) {
        low = probe + 1;
      } else {
        high = probe;
      }
    }
    return low;
  }

  private BytesRef readTerm(int key) {
    if (key < baseCount) {
      return baseReader.readTerm(key);
    }
    long location = extraTerms.get(key - baseCount);
    return extraReaders.get((int) (location >>> Integer.SIZE)).readTerm((int) location);
  }

  private static @Nullable InvertedIndex findTerms(ValueSource source, LeafReaderContext leaf) {
    Column column = source.findColumn(leaf);
    return column == null ? null : column.terms();
  }

  private void resolveOtherTerms(ShardContext shard) throws IOException {
    List<TermMerge.Input> inputs = new ArrayList<>();
    List<IdMap> targets = new ArrayList<>();
    for (DocumentSet matches : shard.listMatches()) {
      LeafReaderContext leaf = matches.getLeaf();
      InvertedIndex index = findTerms(source, leaf);
      int[] ordinals = merged == null ? null : merged.findOrdinals(leaf);
      if (ordinals != null) {
        idMaps[leaf.ord] = new IdMap(ordinals, null);
      } else if (index != null && (onlySegment == null || ColumnValues.isTail(leaf.reader()))) {
        inputs.add(selectTerms(matches, index));
        targets.add(createIdMap(index.getStatistics().termCount(), inputs.getLast().count()));
        idMaps[leaf.ord] = targets.getLast();
      }
    }
    String missingTerm = source.missingTerm();
    int[] missingKeys = new int[1];
    if (missingTerm != null) {
      var term = new BytesRef(missingTerm.getBytes(StandardCharsets.UTF_8));
      inputs.add(new TermMerge.Input(_ -> term, id -> id, 1));
      targets.add(new IdMap(missingKeys, null));
    }
    inputs.forEach(input -> extraReaders.add(input.reader()));
    TermMerge.mergeTerms(
        inputs,
        budget,
        new TermMerge.Visitor() {
          private int key;
          private int belowCount;

          @Override
          public void visitTerm(@Nullable BytesRef term, int input, int id) {
            if (term != null) {
              key = onlySegment == null ? -1 : onlySegment.findTerm(term);
              if (merged != null) {
                belowCount = merged.countBelow(term, belowCount);
                key =
                    belowCount < baseCount && merged.readTerm(belowCount).bytesEquals(term)
                        ? belowCount
                        : -1;
              }
              key = key >= 0 ? key : addExtraTerm(input, id);
            }
            targets.get(input).putKey(id, key);
          }
        });
    missingKey = missingKeys[0];
  }

  private int addExtraTerm(int input, int id) {
    if (extraTerms.size() % ColumnValues.BATCH_SIZE == ColumnValues.BATCH_SIZE - 1) {
      budget.reserveBytes(3L * Long.BYTES / 2 * ColumnValues.BATCH_SIZE);
    }
    extraTerms.add((long) input << Integer.SIZE | id);
    return baseCount + extraTerms.size() - 1;
  }

  private IdMap createIdMap(int termCount, int usedCount) {
    boolean isDense = usedCount >= termCount / MAX_ARRAY_SPARSITY;
    budget.reserveBytes(
        isDense ? (long) Integer.BYTES * termCount : 6L * Integer.BYTES * usedCount);
    return isDense
        ? new IdMap(new int[termCount], null)
        : new IdMap(null, new IntIntHashMap(usedCount));
  }

  /** Returns the terms that {@code matches} have, and possibly others. */
  private TermMerge.Input selectTerms(DocumentSet matches, InvertedIndex index) throws IOException {
    int termCount = index.getStatistics().termCount();
    InvertedIndex.TermReader reader = index.openTermReader();
    if (matches.isWholeSegment() || matches.getCount() / MIN_MATCHES_PER_TERM >= termCount) {
      return new TermMerge.Input(reader, index::getId, termCount);
    }
    int[] ids = listUsedIds(matches, termCount);
    if (!ColumnValues.isTail(matches.getLeaf().reader())) {
      return new TermMerge.Input(reader, position -> ids[position], ids.length);
    }
    // For a few terms, a tail need not sort all of its own.
    if (ids.length < termCount / MAX_ARRAY_SPARSITY) {
      var idsByTerm = new TreeMap<BytesRef, Integer>();
      Arrays.stream(ids).forEach(id -> idsByTerm.put(BytesRef.deepCopyOf(reader.readTerm(id)), id));
      List<Integer> sorted = List.copyOf(idsByTerm.values());
      return new TermMerge.Input(reader, sorted::get, ids.length);
    }
    int[] ordinals = Arrays.stream(ids).map(index::getOrdinal).sorted().toArray();
    return new TermMerge.Input(reader, position -> index.getId(ordinals[position]), ids.length);
  }

  private int[] listUsedIds(DocumentSet matches, int termCount) throws IOException {
    budget.reserveBytes(termCount / Byte.SIZE);
    var used = new BitSet(termCount);
    var column = new ColumnValues(matches.getLeaf().reader(), source.field(), budget);
    matches.visitBatches(
        0,
        Integer.MAX_VALUE,
        new DocumentBatch(),
        batch -> {
          budget.checkDeadline();
          for (int i = column.readBatch(batch) - 1; i >= 0; i--) {
            used.set((int) column.getValues()[i]);
          }
        });
    budget.reserveBytes((long) Integer.BYTES * used.cardinality());
    return used.stream().toArray();
  }
}
