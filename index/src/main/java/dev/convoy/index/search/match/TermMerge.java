package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges ascending sequences of terms. */
public final class TermMerge {
  private TermMerge() {}

  /**
   * Some terms of one dictionary.
   *
   * @param ids the id of each of the {@code count} terms, in term order
   */
  public record Input(InvertedIndex.TermReader reader, IntUnaryOperator ids, int count) {}

  /** Receives each term of each input, in term order. */
  @FunctionalInterface
  public interface Visitor {
    /** {@code term} is null if it equals the previous one. */
    void visitTerm(@Nullable BytesRef term, int input, int id);
  }

  public static void mergeTerms(List<Input> inputs, SearchBudget budget, Visitor visitor) {
    PriorityQueue<Cursor> queue =
        new PriorityQueue<>(inputs.size()) {
          @Override
          protected boolean lessThan(Cursor left, Cursor right) {
            return left.term.compareTo(right.term) < 0;
          }
        };
    for (int input = 0; input < inputs.size(); input++) {
      var cursor = new Cursor(inputs.get(input), input);
      if (cursor.nextTerm()) {
        queue.add(cursor);
      }
    }
    var previous = new BytesRefBuilder();
    for (int count = 0; queue.size() > 0; count++) {
      if (count % (4 * ColumnValues.BATCH_SIZE) == ColumnValues.BATCH_SIZE) {
        budget.checkDeadline();
      }
      Cursor cursor = queue.top();
      boolean isNew = count == 0 || !cursor.term.bytesEquals(previous.get());
      if (isNew) {
        previous.copyBytes(cursor.term);
      }
      visitor.visitTerm(isNew ? previous.get() : null, cursor.inputIndex, cursor.id);
      if (cursor.nextTerm()) {
        queue.updateTop();
      } else {
        queue.pop();
      }
    }
  }

  private static final class Cursor {
    private final Input input;
    private int position;
    final int inputIndex;
    int id;
    BytesRef term = new BytesRef();

    Cursor(Input input, int inputIndex) {
      this.input = input;
      this.inputIndex = inputIndex;
    }

    boolean nextTerm() {
      if (position == input.count) {
        return false;
      }
      id = input.ids.applyAsInt(position++);
      term = input.reader.readTerm(id);
      return true;
    }
  }
}
