package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.PriorityQueue;

/** Merges the sources' terms into one dictionary. */
final class TermMerger {
  private TermMerger() {}

  /**
   * Writes the terms whose global ids have a nonzero element in {@code ordinals}, sets that to the
   * term's ordinal, and returns the number of terms.
   */
  static int writeDictionary(
      FieldSources field, int[] ordinals, SegmentOutput output, ByteWriter metadata)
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
    boolean hasFilter = field.columns().getFirst().name().equals(ColumnSet.ID_FIELD);
    var writer = new TermDictionary.Writer(output, idCount, hasFilter);
    mergeTerms(queue, ordinals, writer);
    return writer.finishDictionary(metadata);
  }

  private static void mergeTerms(
      PriorityQueue<Source> queue, int[] ordinals, TermDictionary.Writer writer)
      throws IOException {
    while (queue.size() > 0) {
      Source source = queue.top();
      if (ordinals[source.globalId] != 0) {
        ordinals[source.globalId] = writer.addTerm(source.term);
      }
      if (source.nextTerm()) {
        queue.updateTop();
      } else {
        queue.pop();
      }
    }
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
