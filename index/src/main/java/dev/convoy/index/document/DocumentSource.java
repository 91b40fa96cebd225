package dev.convoy.index.document;

/** Decodes the documents of one log's {@link Operation.Kind#INDEX} operations. */
public interface DocumentSource {
  /** Returns the bytes that the client sent. */
  byte[] readSource(Operation operation);

  /** Returns those bytes with their values, which can then be indexed without this log. */
  SplitSource splitSource(Operation operation);

  /** Visits the document's indexable values. {@code visitor} must not decode a document. */
  void visitValues(Operation operation, FieldVisitor visitor);
}
