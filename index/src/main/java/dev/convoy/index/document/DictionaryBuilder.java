package dev.convoy.index.document;

import dev.convoy.index.document.Dictionary.Column;
import dev.convoy.index.document.Dictionary.Edge;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * A primary's private dictionary, which runs ahead of the applied one. Finds entries, decides which
 * new ones to admit, and collects their definitions for the current operation.
 *
 * <p>Edges, templates and words are bounded by count and bytes. Past a bound, the lookup returns
 * the column's inline entry. Columns are bounded by the mapping.
 */
final class DictionaryBuilder {
  private static final int MAX_HEAP_BYTES = 512 << 10;

  /** Columns with many templates leave the rest of the budget to fields that appear later. */
  private static final int MAX_HEAP_BYTES_FOR_LARGE_COLUMNS = 384 << 10;

  private static final int MAX_EDGES_PER_COLUMN = 64;
  private static final int MAX_EDGE_BYTES = 1024;
  private static final int MAX_TEMPLATES_PER_COLUMN = 4096;

  /** Beyond this count or size, a template is admitted only when it occurs for the second time. */
  private static final int EAGER_TEMPLATE_COUNT = 32;

  static final int EAGER_TEMPLATE_BYTES = 256;
  private static final int CANDIDATE_SLOT_COUNT = 4096;

  private static final int MAX_WORD_HEAP_BYTES = 448 << 10;
  private static final int WORD_CANDIDATE_SLOT_COUNT = 16_384;

  private final Dictionary dictionary;
  private final Map<Binding, Column> columnsByBinding = new HashMap<>();

  /** Template indexes by {@link #computeTemplateKey}. A collision only hides the older template. */
  private final LongIntHashMap templateIndexes = new LongIntHashMap();

  private final short[] candidateFingerprints = new short[CANDIDATE_SLOT_COUNT];
  private short[] wordFingerprints = new short[0];
  private final ByteWriter definitions = new ByteWriter(64);
  private long seqNo;
  private int addedSelectorCount;

  DictionaryBuilder(Dictionary dictionary) {
    this.dictionary = dictionary;
    for (int id = 0; id < dictionary.getColumnCount(); id++) {
      registerColumn(dictionary.getColumn(id));
    }
  }

  void startOperation(long newSeqNo) {
    seqNo = newSeqNo;
    definitions.truncate(0);
  }

  /** Returns the definitions made since {@link #startOperation}. */
  ByteWriter getDefinitions() {
    return definitions;
  }

  /** Returns how many {@link Choices} have received their second entry. */
  int getAddedSelectorCount() {
    return addedSelectorCount;
  }

  Column resolveColumn(Binding binding) {
    Column column = columnsByBinding.get(binding);
    if (column == null) {
      addDefinition(Dictionary.DEFINE_COLUMN, binding::writeTo);
      column = dictionary.getColumn(dictionary.getColumnCount() - 1);
      registerColumn(column);
    }
    return column;
  }

  /** Returns the index of the edge with this target and text, or of the inline edge. */
  int resolveEdge(Column source, Column target, byte[] buffer, int start, int end) {
    Choices<Edge> edges = source.edges();
    for (int index = 0; index < edges.size(); index++) {
      Edge edge = edges.get(index);
      if (edge.target().id() == target.id()
          && Arrays.equals(buffer, start, end, edge.text(), 0, edge.text().length)) {
        return index;
      }
    }
    boolean admitted =
        edges.size() < MAX_EDGES_PER_COLUMN
            && end - start <= MAX_EDGE_BYTES
            && dictionary.mayGrow()
            && dictionary.getHeapBytes() < MAX_HEAP_BYTES;
    if (!admitted && start < end) {
      return resolveEdge(source, dictionary.getRoot(), Dictionary.INLINE, 0, 0);
    }
    addDefinition(
        Dictionary.DEFINE_EDGE,
        output -> {
          output.writeVarLong(source.id());
          output.writeVarLong(target.id());
          output.writeByteArray(Arrays.copyOfRange(buffer, start, end));
        });
    addedSelectorCount += edges.size() == 2 ? 1 : 0;
    return edges.size() - 1;
  }

  /** Returns the index of {@code template}, or of the inline template. */
  int resolveTemplate(Column column, BytesRef template) {
    long key = computeTemplateKey(column, template);
    int existing = templateIndexes.getOrDefault(key, -1);
    if (existing >= 0 && template.bytesEquals(new BytesRef(column.templates().get(existing)))) {
      return existing;
    }
    if (template.length > 0
        && !(admitTemplate(column, template, (int) key) && dictionary.mayGrow())) {
      return resolveTemplate(column, new BytesRef(Dictionary.INLINE));
    }
    addDefinition(
        Dictionary.DEFINE_TEMPLATE,
        output -> {
          output.writeVarLong(column.id());
          output.writeByteArray(BytesRef.deepCopyOf(template).bytes);
        });
    int index = column.templates().size() - 1;
    addedSelectorCount += index == 1 ? 1 : 0;
    templateIndexes.put(key, index);
    return index;
  }

  /** Defines a word at its second recent occurrence. Returns whether it did. */
  boolean admitWord(Column column, byte[] text, int start, int end, int hash) {
    if (wordFingerprints.length == 0) {
      wordFingerprints = new short[WORD_CANDIDATE_SLOT_COUNT];
    }
    if (dictionary.getWordHeapBytes() >= MAX_WORD_HEAP_BYTES
        || column.vocabulary().size() == WordSequence.MAX_VOCABULARY_SIZE
        || !recordCandidate(wordFingerprints, hash)
        || !dictionary.mayGrow()) {
      return false;
    }
    addDefinition(
        Dictionary.DEFINE_WORD,
        output -> {
          output.writeVarLong(column.id());
          output.writeByteArray(Arrays.copyOfRange(text, start, end));
        });
    return true;
  }

  /** Makes the shard's first timestamp the time base. */
  void offerTimeBase(long epochSecond) {
    if (epochSecond != IsoTimestamps.INVALID
        && dictionary.getTimeBaseSeconds() == IsoTimestamps.INVALID) {
      addDefinition(Dictionary.DEFINE_TIME_BASE, output -> output.writeZigZag(epochSecond));
    }
  }

  private boolean admitTemplate(Column column, BytesRef template, int hash) {
    int templateCount = column.templates().size();
    if (templateCount < EAGER_TEMPLATE_COUNT && template.length <= EAGER_TEMPLATE_BYTES) {
      return dictionary.getHeapBytes() < MAX_HEAP_BYTES;
    }
    if (templateCount >= MAX_TEMPLATES_PER_COLUMN
        || dictionary.getHeapBytes() >= MAX_HEAP_BYTES_FOR_LARGE_COLUMNS) {
      return false;
    }
    return recordCandidate(candidateFingerprints, hash);
  }

  /** Returns whether {@code hash} was the last one recorded in its slot. */
  private static boolean recordCandidate(short[] fingerprints, int hash) {
    int slot = hash & (fingerprints.length - 1);
    short fingerprint = (short) (hash >>> 16);
    boolean repeated = fingerprints[slot] == fingerprint;
    fingerprints[slot] = fingerprint;
    return repeated;
  }

  /** Applies the serialized form, so this dictionary cannot differ from the readers'. */
  private void addDefinition(int tag, Consumer<ByteWriter> serializer) {
    int start = definitions.length();
    definitions.writeByte(tag);
    serializer.accept(definitions);
    dictionary.applyDefinitions(
        new ByteReader(definitions.array(), start, definitions.length() - start), seqNo);
  }

  /** One bit keeps other templates from colliding with the inline one. */
  private static long computeTemplateKey(Column column, BytesRef template) {
    int hash = StringHelper.murmurhash3_x86_32(template, column.id());
    return (2L * column.id() + Integer.signum(template.length)) << 32
        | Integer.toUnsignedLong(hash);
  }

  private void registerColumn(Column column) {

    for (int index = 0; index < column.templates().size(); index++) {
      templateIndexes.put(
          computeTemplateKey(column, new BytesRef(column.templates().get(index))), index);
    }

    columnsByBinding.put(column.binding(), column);
  }
}
