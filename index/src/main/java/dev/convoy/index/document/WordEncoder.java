package dev.convoy.index.document;

import dev.convoy.index.document.Dictionary.Column;
import dev.convoy.model.ByteWriter;
import org.apache.lucene.util.BytesRef;

/**
 * Encodes one column's free text as a {@link WordSequence}, while that is not much larger than
 * zstd's output for the text alone. Its heuristics are not part of the log format, but they are
 * deterministic.
 */
final class WordEncoder {
  /** Longer text has enough repetition of its own for zstd. This also bounds the buffers. */
  private static final int MAX_TEXT_BYTES = 32 << 10;

  private static final int MAX_WORD_BYTES = 127;

  /** Bounds the cost of words that were chosen to collide. A word past it is not found. */
  private static final int MAX_PROBE_COUNT = 12;

  private static final int ID_MASK = 0xFFFF;

  /** The text that the vocabulary may learn from before it has to compete. */
  private static final int LEARNING_BYTES = 512 << 10;

  /** One value in this many is encoded both ways. */
  private static final int SAMPLE_INTERVAL = 32;

  /** Words may be this much larger, because no copy has to tokenize them again. */
  private static final double TOLERATED_SIZE_RATIO = 1.05;

  private static final double SAMPLE_DECAY = 15.0 / 16;

  private static final ThreadLocal<Workspace> WORKSPACE = ThreadLocal.withInitial(Workspace::new);

  private final Column column;
  private final Vocabulary vocabulary;
  private final DictionaryBuilder builder;

  /** Linear probing. A slot is 0, or holds id + 1 in its low half and the hash in its high half. */
  private int[] slots = new int[0];

  private long textBytes;
  private long valueCount;

  /** The bytes that words saved in recent samples. */
  private double recentSaving;

  WordEncoder(Column column, DictionaryBuilder builder) {
    this.column = column;
    this.vocabulary = column.vocabulary();
    this.builder = builder;
    rebuildSlots();
  }

  /** Writes one bit, and the words if it returns true. */
  boolean tryEncode(byte[] text, int start, int end, BitWriter bits, ByteWriter literals) {
    boolean isSample = valueCount++ % SAMPLE_INTERVAL == 0;
    boolean usesWords =
        end - start <= MAX_TEXT_BYTES
            && (isSample || recentSaving >= 0 || textBytes < LEARNING_BYTES);
    bits.writeBits(usesWords ? 1 : 0, 1);
    if (!usesWords) {
      return false;
    }
    textBytes += end - start;
    long firstBit = bits.getBitCount();
    int firstLiteral = literals.length();
    encodeWords(text, start, end, bits, literals);
    if (isSample) {
      long wordBytes =
          (bits.getBitCount() - firstBit) / Byte.SIZE
              + CompressedBlock.measureBytes(literals.array(), firstLiteral, literals.length());
      double limit = TOLERATED_SIZE_RATIO * CompressedBlock.measureBytes(text, start, end);
      recentSaving = recentSaving * SAMPLE_DECAY + limit - (double) wordBytes;
    }
    return true;
  }

  private void encodeWords(byte[] text, int start, int end, BitWriter bits, ByteWriter literals) {
    Workspace workspace = WORKSPACE.get();
    int[] boundaries = workspace.boundaries;
    int wordCount = splitWords(text, start, end, boundaries) / 2;
    bits.writeGamma(wordCount);
    prefetchEntries(text, wordCount, workspace);
    for (int index = 0; index < wordCount; index++) {
      int from = boundaries[2 * index];
      int to = boundaries[2 * index + 1];
      int id = resolveWord(workspace.hashes[index], text, from, to);
      WordSequence.writeId(bits, id);
      if (id == WordSequence.LITERAL) {
        bits.writeGamma(to - from - 1);
        literals.writeBytes(text, from, to - from);
      }
    }
  }

  /** A lookup is three dependent cache misses. In separate loops, those of all words overlap. */
  private void prefetchEntries(byte[] text, int wordCount, Workspace workspace) {
    int[] boundaries = workspace.boundaries;
    int[] hashes = workspace.hashes;
    int[] loaded = workspace.loadedValues;
    for (int index = 0; index < wordCount; index++) {
      hashes[index] =
          ByteSearch.computeHash(text, boundaries[2 * index], boundaries[2 * index + 1]);
    }
    for (int index = 0; index < wordCount; index++) {
      loaded[index] = Math.max(0, (slots[hashes[index] & (slots.length - 1)] & ID_MASK) - 1);
    }
    vocabulary.prefetchWords(loaded, wordCount);
  }

  /** Stores the start and end of each word but the implied spaces, and returns their number. */
  private static int splitWords(byte[] text, int start, int end, int[] boundaries) {
    int count = 0;
    for (int from = start, to; from < end; from = to) {
      to = skipWhitespace(text, from, end);
      if (to == from) {
        to = findWhitespace(text, from, end);
      } else if (to == from + 1 && from > start && to < end) {
        continue;
      }
      boundaries[count++] = from;
      boundaries[count++] = to;
    }
    return count;
  }

  private static int skipWhitespace(byte[] text, int start, int end) {
    int offset = start;
    for (int length = 1; length > 0 && offset < end; offset += length) {
      length = WordSequence.measureWhitespace(text, offset);
    }
    return offset;
  }

  private static int findWhitespace(byte[] text, int start, int end) {
    int offset = ByteSearch.findEither(text, start, end, ' ', '\\');
    while (offset < end && WordSequence.measureWhitespace(text, offset) == 0) {
      offset = ByteSearch.findEither(text, offset + 2, end, ' ', '\\');
    }
    return offset;
  }

  /** Returns the word's id, which may be new, or {@link WordSequence#LITERAL}. */
  private int resolveWord(int hash, byte[] text, int start, int end) {
    int slot = findSlot(hash, text, start, end);
    if (slot >= 0 && slots[slot] != 0) {
      return (slots[slot] & ID_MASK) - 1;
    }
    if (slot < 0
        || end - start > MAX_WORD_BYTES
        || !builder.admitWord(column, text, start, end, hash)) {
      return WordSequence.LITERAL;
    }
    slots[slot] = (hash & ~ID_MASK) | vocabulary.size();
    if (2 * vocabulary.size() > slots.length) {
      rebuildSlots();
    }
    return vocabulary.size() - 1;
  }

  /** Returns the slot that holds the word or is free for it, or -1. */
  private int findSlot(int hash, byte[] text, int start, int end) {
    for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
      int slot = (hash + probe) & (slots.length - 1);
      int entry = slots[slot];
      if (entry == 0
          || (((entry ^ hash) & ~ID_MASK) == 0
              && vocabulary.matchesWord((entry & ID_MASK) - 1, text, start, end))) {
        return slot;
      }
    }
    return -1;
  }

  private void rebuildSlots() {
    slots = new int[4 * Integer.highestOneBit(vocabulary.size() | 16)];
    var word = new BytesRef();
    for (int id = 0; id < vocabulary.size(); id++) {
      vocabulary.readWord(id, word);
      int end = word.offset + word.length;
      int hash = ByteSearch.computeHash(word.bytes, word.offset, end);
      int slot = findSlot(hash, word.bytes, word.offset, end);
      if (slot >= 0) {
        slots[slot] = (hash & ~ID_MASK) | (id + 1);
      }
    }
  }

  private static final class Workspace {
    final int[] boundaries = new int[2 * MAX_TEXT_BYTES];
    final int[] hashes = new int[MAX_TEXT_BYTES];
    final int[] loadedValues = new int[MAX_TEXT_BYTES];
  }
}
