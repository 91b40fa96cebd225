package dev.convoy.protocol.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.convoy.model.Branch;
import dev.convoy.model.Origin;
import dev.convoy.model.SourceObject;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.FieldPath;
import dev.convoy.model.proto.IndexInfo;
import java.util.Arrays;
import java.util.List;

/**
 * Removes from the documents of a hidden index the values that its target has replaced. A later
 * join of such a document has the same result, as long as the replacing write takes part in it.
 *
 * @param epoch the leader's
 * @param replicatedEnd a position of the target's log below which its writes of {@code epoch} are
 *     in a second region, or compacted
 */
record ReplacedValues(IndexInfo hiddenIndex, long epoch, long replicatedEnd) {
  /** Returns false if origins do not show which writes of {@code target} came after the join. */
  static boolean areComparable(IndexInfo hiddenIndex, IndexInfo target) {
    return !hiddenIndex.hasSeparateUntil()
        && !target.hasSeparateUntil()
        && (!hiddenIndex.getFromJoiner() || hiddenIndex.hasJoinBranch());
  }

  /** Returns {@code hidden}, a tombstone, or the document with null for each replaced value. */
  DocumentRecord eraseValues(DocumentRecord hidden, DocumentOrigins target) {
    Origin lastOrigin = hidden.origins().streamOrigins().reduce(Origin.NONE, Origin::max);
    if (replaces(target.base(), lastOrigin)) {
      return HiddenIndexErasure.createTombstone(hidden, lastOrigin);
    }
    List<FieldPath> paths =
        target.fields().keySet().stream()
            .filter(path -> replaces(target.fields().getOrDefault(path, Origin.NONE), lastOrigin))
            .toList();
    if (paths.isEmpty()) {
      return hidden;
    }
    SourceObject source = SourceObject.parse(hidden.source().toByteArray());
    byte[] before = source.toBytes();
    for (FieldPath path : paths) {
      List<String> names = RecordJoin.findReplacedValue(source, path);
      if (names != null) {
        SourceObject parent = source;
        for (String name : names.subList(0, names.size() - 1)) {
          parent = requireNonNull(parent.findObject(name));
        }
        eraseMember(parent, names.getLast());
      }
    }
    byte[] after = source.toBytes();
    return Arrays.equals(before, after)
        ? hidden
        : new DocumentRecord(
            hidden.id(),
            hidden.origins(),
            hidden.version(),
            ByteString.copyFrom(after),
            hidden.operations());
  }

  /** Were the replacing write in this cluster alone, losing its disks would lose both values. */
  private boolean replaces(Origin write, Origin lastOrigin) {
    // The target has a joiner's documents in the join branch.
    var joinBranch =
        new Branch(
            hiddenIndex.getJoinBranch().getEpoch(), hiddenIndex.getJoinBranch().getIncarnation());
    return write.isAfter(lastOrigin)
        && (!hiddenIndex.getFromJoiner() || write.branch().compareTo(joinBranch) > 0)
        && (write.branch().epoch() != epoch || write.seqNo() < replicatedEnd);
  }

  /** Keeps the member names, because the record's origins can name a path below this one. */
  private static void eraseMember(SourceObject parent, String name) {
    SourceObject object = parent.findObject(name);
    if (object == null) {
      parent.putValue(List.of(name), "null".getBytes(UTF_8));
    } else {
      List.copyOf(object.getMemberNames()).forEach(member -> eraseMember(object, member));
    }
  }
}
