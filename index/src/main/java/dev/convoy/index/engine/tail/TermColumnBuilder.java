package dev.convoy.index.engine.tail;

/** Builds a column of term ids, which it receives from a {@link TermBatch}. */
abstract class TermColumnBuilder extends ColumnBuilder {
  final TermHash terms = new TermHash();

  /** {@code position} is meaningful for text only. */
  abstract void addTermId(int document, int id, int position);

  @Override
  long getHeapBytes() {
    return super.getHeapBytes() + terms.getHeapBytes();
  }
}
