package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.segment.encoding.TermDictionary;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.PriorityQueue;

/** Merges the sources' terms into one dictionary. */
final class TermMerger {
  private TermMerger() {}

  /** Receives distinct terms in ascending order. A term is valid only during the call. */
  interface TermConsumer {
    void addTerm(BytesRef term) throws IOException;
  }

  /**
   * Passes on the terms whose global ids have a nonzero element in {@code ordinals}, sets that to
   * the term's ordinal, and returns the number of terms.
   */
  static int mergeTerms(FieldSources field, int[] ordinals, TermConsumer consumer)
      throws IOException {
    List<InvertedIndex> sources = field.listTerms();
    PriorityQueue<Source> queue =
        new PriorityQueue<>(sources.size()) {
          @Override
          protected boolean lessThan(Source left, Source right) {
            return left.key != right.key
                ? left.key < right.key
                : left.term.compareTo(right.term) < 0;
          }
        };
    int idCount = 0;
    for (InvertedIndex terms : sources) {
      var source = new Source(terms, idCount);
      idCount += source.termCount;
      if (source.nextTerm()) {
        queue.add(source);
      }
    }
    return drainQueue(queue, ordinals, consumer);
  }

  private static int drainQueue(PriorityQueue<Source> queue, int[] ordinals, TermConsumer consumer)
      throws IOException {
    // One source has no duplicates, which saves a flush the comparisons.
    boolean mayRepeat = queue.size() > 1;
    var previous = new BytesRefBuilder();
    int termCount = 0;
    while (queue.size() > 0) {
      Source source = queue.top();
      if (ordinals[source.globalId] != 0) {
        if (!mayRepeat || termCount == 0 || !previous.get().bytesEquals(source.term)) {
          consumer.addTerm(source.term);
          termCount++;
          if (mayRepeat) {
            previous.copyBytes(source.term);
          }
        }
        ordinals[source.globalId] = termCount - 1;
      }
      if (source.nextTerm()) {
        queue.updateTop();
      } else {
        queue.pop();
      }
    }
    return termCount;
  }

  private static final class Source {
    final InvertedIndex terms;
    final InvertedIndex.TermReader reader;
    final int firstId;
    final int termCount;
    int nextOrdinal;
    int globalId;
    BytesRef term = new BytesRef();
    long key;

    Source(InvertedIndex terms, int firstId) {
      this.terms = terms;
      this.reader = terms.openTermReader();
      this.firstId = firstId;
      this.termCount = terms.getStatistics().termCount();
    }

    boolean nextTerm() {
      if (nextOrdinal == termCount) {
        return false;
      }
      int id = terms.getId(nextOrdinal++);
      globalId = firstId + id;
      term = reader.readTerm(id);
      key = TermDictionary.computeKey(term);
      return true;
    }
  }
}
