package dev.convoy.index.write;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.document.Operation.Kind;
import dev.convoy.index.document.ParsedDocument;
import dev.convoy.model.WriteResult.Success;
import java.io.IOException;
import java.util.Arrays;

/** Decides what an operation from a forked log does to the current state. */
final class ReapplyRules {
  private ReapplyRules() {}

  /** Plans exactly one operation, or throws the conflict or validation error. */
  static Success planOperation(RecordPlan plan, ForeignOperation operation) throws IOException {
    boolean isIndex = operation.kind() == Kind.INDEX;
    if (!isIndex && operation.replacedHash().length == 0) {
      return planNoop(plan, operation);
    }
    byte[] source = operation.source();
    StoredDocument current = plan.findDocument(operation.id());
    boolean hasSameResult = current == null ? !isIndex : Arrays.equals(current.source(), source);
    if (hasSameResult) {
      return planNoop(plan, operation);
    }
    if (!Arrays.equals(ForeignOperation.hashDocument(current), operation.replacedHash())) {
      throw PrimaryWriter.createConflict(
          operation.id(),
          "another leader " + (current == null ? "deleted" : "wrote") + " the document");
    }
    ParsedDocument document = isIndex ? plan.parseSource(source, 0, source.length) : null;
    return plan.addOperation(
        operation.kind(), operation.id(), current, document, operation.origin());
  }

  /** Advances the origin's high-water mark without changing a document. */
  static Success planNoop(RecordPlan plan, ForeignOperation operation) {
    return plan.addOperation(Kind.NOOP, null, null, null, operation.origin());
  }
}
