package dev.convoy.simulation;

import dev.convoy.model.Branch;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.WriteItem;
import org.jspecify.annotations.Nullable;

/**
 * The rule of docs/tail-recovery.md for external versions, after some writes of one id in origin
 * order. It uses no code of the merge. A version of {@link VersionedTopic} is either a put's or a
 * delete's.
 *
 * @param highestVersion the highest acknowledged {@code _version}, or -1
 * @param putVersion the highest external version of a put, or -1
 * @param isReplaced whether a put or delete without a version has followed that put
 * @param updateBranch that of the first update that has changed that put, or null
 */
record VersionModel(
    long highestVersion, long putVersion, boolean isReplaced, @Nullable Branch updateBranch) {
  static final VersionModel EMPTY = new VersionModel(-1, -1, false, null);

  /** What a client's write was answered. */
  record Acknowledgement(long version, @Nullable ExternalVersion external, boolean isNoop) {
    static final Acknowledgement NONE = new Acknowledgement(-1, null, false);

    @Override
    public String toString() {
      return external != null ? external.toString() : (isNoop ? "noop at " : "version ") + version;
    }
  }

  /** Returns the version with which the leader compares the next write. */
  long computeCurrentVersion() {
    return Math.max(highestVersion, putVersion + (isReplaced || updateBranch != null ? 1 : 0));
  }

  boolean refuses(DocumentChecker.Operation operation) {
    ExternalVersion external = operation.externalVersion();
    if (external == null) {
      return false;
    }
    boolean isChanged =
        isReplaced || (updateBranch != null && !updateBranch.equals(operation.origin().branch()));
    return external.value() < highestVersion + (external.allowsEqual() ? 0 : 1)
        || (external.value() == putVersion && isChanged);
  }

  VersionModel addOperation(DocumentChecker.Operation operation) {
    Acknowledgement answer = operation.acknowledgement();
    long highest = Math.max(highestVersion, answer.version);
    if (answer.external != null
        && answer.version > putVersion
        && operation.type() != WriteItem.Type.DELETE) {
      return new VersionModel(highest, answer.version, false, null);
    }
    boolean isChange = answer.external == null && !answer.isNoop;
    boolean isUpdate = operation.type() == WriteItem.Type.UPDATE;
    return new VersionModel(
        highest,
        putVersion,
        isReplaced || (isChange && !isUpdate),
        updateBranch == null && isChange && isUpdate ? operation.origin().branch() : updateBranch);
  }
}
