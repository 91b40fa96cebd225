package dev.convoy.index.engine.tail;

/** Builds a column of term ids, which it receives from a {@link TermBatch}. */
abstract class TermColumnBuilder extends ColumnBuilder {
  final TermHash terms = new TermHash();

  abstract void addTermId(int document, int id);

  @Override
  long getHeapBytes() {
    return super.getHeapBytes() + terms.getHeapBytes();
  }
}
