package dev.convoy.model.freeze;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.convoy.model.format.EntryInterner;
import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RetryWindowInfo;
import dev.convoy.model.proto.TimeRangeSet;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of an index's entry, which many cluster states share. A frozen entry is stored as an
 * {@link Outlines outline and a row}, and gets its role when it is read, so a change of the
 * cluster's role replaces no slot. Thread-safe.
 */
final class IndexSlot {
  private static final Outlines<IndexInfo> OUTLINES = new Outlines<>();

  /** 0 unless the entry is frozen. With {@link #createdMillis}, it lets scans skip the entry. */
  final long freezeId;

  final long createdMillis;
  final String name;

  /** The whole entry unless it is frozen. */
  final IndexInfo outline;

  private final byte @Nullable [] row;

  /** The entry in the role of the last read, for as long as a reader holds it. */
  private volatile @Nullable WeakReference<IndexInfo> decoded;

  IndexSlot(IndexInfo index) {
    freezeId = FrozenLogs.isFrozen(index) ? index.getFreezeId() : 0;
    createdMillis = index.getCreatedMillis();
    name = index.getName();
    if (freezeId == 0) {
      outline = index;
      row = null;
    } else {
      IndexInfo.Builder remainder = index.toBuilder();
      row = Outlines.encodeRow(output -> moveFields(remainder, output));
      outline = OUTLINES.internOutline(EntryInterner.buildWithoutEmptyMaps(remainder));
    }
  }

  /** {@code isCached} is false for a scan, which would leave a reference object in every slot. */
  @SuppressWarnings("ReferenceEquality")
  IndexInfo getIndex(FollowInfo role, boolean isCached) {
    if (row == null) {
      return outline;
    }
    WeakReference<IndexInfo> reference = decoded;
    IndexInfo cached = reference == null ? null : reference.get();
    IndexInfo current =
        FrozenLogs.applyRole(
            cached != null ? cached : Outlines.decodeRow(row, this::readIndex), role);
    if (isCached && current != cached) {
      decoded = new WeakReference<>(current);
    }
    return current;
  }

  /** Times are differences from {@link #createdMillis}, which may wrap around. */
  private void moveFields(IndexInfo.Builder index, CodedOutputStream output) throws IOException {
    output.writeFixed64NoTag(index.getUuid());
    output.writeUInt64NoTag(index.getMappingVersion());
    output.writeUInt32NoTag(index.getExpectedWriteRate());
    output.writeBytesNoTag(index.getFrozenLogs());
    index
        .clearUuid()
        .clearName()
        .clearCreatedMillis()
        .clearMappingVersion()
        .clearExpectedWriteRate()
        .clearFrozenLogs()
        .setFreezeId(1);
    if (index.getRolledOverMillis() != 0) {
      output.writeSInt64NoTag(index.getRolledOverMillis() - createdMillis);
      index.setRolledOverMillis(1);
    }
    if (index.hasCreatedRunningMillis()) {
      output.writeSInt64NoTag(index.getCreatedRunningMillis() - createdMillis);
      index.setCreatedRunningMillis(0);
    }
    if (index.hasRolledOverRunningMillis()) {
      output.writeSInt64NoTag(index.getRolledOverRunningMillis() - createdMillis);
      index.setRolledOverRunningMillis(0);
    }
    if (index.hasRetentionStartRunningMillis()) {
      output.writeSInt64NoTag(index.getRetentionStartRunningMillis() - createdMillis);
      index.setRetentionStartRunningMillis(0);
    }
    if (index.hasOrigin()) {
      output.writeUInt64NoTag(index.getOrigin().getVersion());
      index.setOrigin(index.getOrigin().toBuilder().clearVersion());
    }
    if (index.hasRetryWindow()) {
      List<Long> uuids = index.getRetryWindow().getIndexUuidsList();
      output.writeUInt32NoTag(uuids.size());
      for (long uuid : uuids) {
        output.writeFixed64NoTag(uuid);
      }
      index.setRetryWindow(index.getRetryWindow().toBuilder().clearIndexUuids());
    }
    if (index.hasTimeRanges()) {
      TimeRangeSet ranges = index.getTimeRanges();
      output.writeSInt64NoTag(ranges.getCenterMillis() - createdMillis);
      output.writeUInt32NoTag(ranges.getBoundsCount());
      for (long bound : ranges.getBoundsList()) {
        output.writeSInt64NoTag(bound);
      }
      index.setTimeRanges(ranges.toBuilder().clearCenterMillis().clearBounds());
    }
  }

  private IndexInfo readIndex(CodedInputStream input) throws IOException {
    IndexInfo.Builder index =
        outline.toBuilder()
            .setName(name)
            .setCreatedMillis(createdMillis)
            .setFreezeId(freezeId)
            .setUuid(input.readFixed64())
            .setMappingVersion(input.readUInt64())
            .setExpectedWriteRate(input.readUInt32())
            .setFrozenLogs(input.readBytes());
    if (outline.getRolledOverMillis() != 0) {
      index.setRolledOverMillis(createdMillis + input.readSInt64());
    }
    if (outline.hasCreatedRunningMillis()) {
      index.setCreatedRunningMillis(createdMillis + input.readSInt64());
    }
    if (outline.hasRolledOverRunningMillis()) {
      index.setRolledOverRunningMillis(createdMillis + input.readSInt64());
    }
    if (outline.hasRetentionStartRunningMillis()) {
      index.setRetentionStartRunningMillis(createdMillis + input.readSInt64());
    }
    if (outline.hasOrigin()) {
      index.setOrigin(outline.getOrigin().toBuilder().setVersion(input.readUInt64()));
    }
    if (outline.hasRetryWindow()) {
      RetryWindowInfo.Builder window = outline.getRetryWindow().toBuilder();
      for (int count = input.readUInt32(); count > 0; count--) {
        window.addIndexUuids(input.readFixed64());
      }
      index.setRetryWindow(window);
    }
    if (outline.hasTimeRanges()) {
      TimeRangeSet.Builder ranges =
          outline.getTimeRanges().toBuilder().setCenterMillis(createdMillis + input.readSInt64());
      for (int count = input.readUInt32(); count > 0; count--) {
        ranges.addBounds(input.readSInt64());
      }
      index.setTimeRanges(ranges);
    }
    return EntryInterner.buildWithoutEmptyMaps(index);
  }
}
