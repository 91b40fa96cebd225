package dev.convoy.index.engine.tail;

import dev.convoy.index.document.WordSequence;
import java.util.function.BiConsumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;

/** Caches the term ids of a vocabulary's words, so that a tail analyzes each word once. */
final class WordTerms {
  private final IntsRefBuilder foundEntries = new IntsRefBuilder();
  private final IntsRefBuilder termIds = new IntsRefBuilder();
  private Object vocabularyKey = this;

  /**
   * By word id plus one: 0 if unknown, the only term id plus one, or the complement of a list's
   * offset. The first element stays 0, and stands for every word without an id.
   */
  private int[] entries = new int[1];

  /** Each list is a count, then that many term ids. */
  private final IntsRefBuilder lists = new IntsRefBuilder();

  /** {@code analyzer} appends the term ids of a word. The result is valid until the next call. */
  IntsRefBuilder resolveTermIds(WordSequence words, BiConsumer<BytesRef, IntsRefBuilder> analyzer) {
    if (!vocabularyKey.equals(words.getVocabularyKey())) {
      vocabularyKey = words.getVocabularyKey();
      entries = new int[1];
      lists.clear();
    }
    entries = ArrayUtil.grow(entries, words.getMaxId() + 2);
    int wordCount = words.getWordCount();
    foundEntries.growNoCopy(wordCount);
    int[] found = foundEntries.ints();
    // A loop without branches overlaps its cache misses.
    for (int index = 0; index < wordCount; index++) {
      found[index] = entries[Math.max(0, words.getId(index) + 1)];
    }
    termIds.clear();
    for (int index = 0; index < wordCount; index++) {
      int entry = found[index];
      if (entry > 0) {
        termIds.append(entry - 1);
      } else if (entry < 0) {
        for (int element = 1; element <= lists.intAt(~entry); element++) {
          termIds.append(lists.intAt(~entry + element));
        }
      } else {
        int from = termIds.length();
        analyzer.accept(words.readWord(index), termIds);
        cacheTermIds(words.getId(index), from);
      }
    }
    return termIds;
  }

  long getHeapBytes() {
    return (long) Integer.BYTES
        * (entries.length
            + lists.ints().length
            + foundEntries.ints().length
            + termIds.ints().length);
  }

  private void cacheTermIds(int wordId, int from) {
    int count = termIds.length() - from;
    if (wordId < 0 || entries[wordId + 1] != 0) {
      return;
    }
    entries[wordId + 1] = count == 1 ? termIds.intAt(from) + 1 : ~lists.length();
    if (count != 1) {
      lists.append(count);
      for (int index = from; index < termIds.length(); index++) {
        lists.append(termIds.intAt(index));
      }
    }
  }
}
