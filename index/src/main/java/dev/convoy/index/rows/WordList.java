package dev.convoy.index.rows;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;

/**
 * The repeated words of a file's free text. A block is too small for zstd to learn a vocabulary, so
 * text is first reduced to a code for each word between two spaces. Immutable.
 */
final class WordList {
  /** A lower code is the length of a word that follows it. */
  private static final int FIRST_WORD_CODE = 32;

  /** This code is followed by the length, and then the word. */
  private static final int LONG_WORD_CODE = FIRST_WORD_CODE - 1;

  private final int[] offsets;
  private final byte[] bytes;

  WordList(ByteReader input) {
    offsets = new int[input.readCount() + 1];
    for (int index = 1; index < offsets.length; index++) {
      offsets[index] = offsets[index - 1] + input.readByte();
    }
    int start = input.skip(offsets[offsets.length - 1]);
    bytes = Arrays.copyOfRange(input.array(), start, input.position());
  }

  int getWordCount() {
    return offsets.length - 1;
  }

  boolean startsWith(WordList prefix) {
    int length = prefix.offsets.length;
    return offsets.length >= length
        && Arrays.equals(offsets, 0, length, prefix.offsets, 0, length)
        && Arrays.equals(bytes, 0, prefix.bytes.length, prefix.bytes, 0, prefix.bytes.length);
  }

  void decodeText(ByteReader codes, ByteWriter text) {
    while (codes.remaining() > 0) {
      int code = codes.readVarInt();
      if (code >= FIRST_WORD_CODE) {
        int start = offsets[code - FIRST_WORD_CODE];
        text.writeBytes(bytes, start, offsets[code - FIRST_WORD_CODE + 1] - start);
      } else {
        int length = code == LONG_WORD_CODE ? codes.readVarInt() : code;
        text.writeBytes(codes.array(), codes.skip(length), length);
      }
      if (codes.remaining() > 0) {
        text.writeByte(' ');
      }
    }
  }

  /** Collects the words of the text that it encodes. */
  static final class Builder {
    private static final int MAX_LIST_BYTES = 384 << 10;
    private static final int MIN_TEXT_BYTES = 24;

    private final BytesRefHash words = new BytesRefHash();
    private final DictionaryBudget budget = new DictionaryBudget(MAX_LIST_BYTES);

    /** Appends the codes of the text, and returns whether they are clearly shorter than it. */
    boolean encodeText(byte[] text, int start, int end, ByteWriter codes) {
      if (end - start < MIN_TEXT_BYTES) {
        return false;
      }
      int codeStart = codes.length();
      var word = new BytesRef(text, start, 0);
      for (int offset = start; offset <= end; offset++) {
        if (offset == end || text[offset] == ' ') {
          word.length = offset - word.offset;
          encodeWord(word, codes);
          word.offset = offset + 1;
        }
      }
      return codes.length() - codeStart < (end - start) / 4 * 3;
    }

    int getWordCount() {
      return words.size();
    }

    void writeTo(ByteWriter output) {
      output.writeVarLong(words.size());
      var word = new BytesRef();
      var text = new ByteWriter(0);
      for (int index = 0; index < words.size(); index++) {
        output.writeByte(words.get(index, word).length);
        text.writeBytes(word.bytes, word.offset, word.length);
      }
      output.writeBytes(text.array(), 0, text.length());
    }

    private void encodeWord(BytesRef word, ByteWriter codes) {
      if (word.length >= LONG_WORD_CODE) {
        codes.writeVarLong(LONG_WORD_CODE);
      } else {
        int index = budget.findOrAdd(words, word, false);
        if (index >= 0) {
          codes.writeVarLong((long) FIRST_WORD_CODE + index);
          return;
        }
      }
      codes.writeVarLong(word.length);
      codes.writeBytes(word.bytes, word.offset, word.length);
    }
  }
}
