package dev.convoy.index.write;

import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.ShardStatistics;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.model.Branch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates and encodes events as the primary of an empty shard would, and stores nothing. */
public final class DryRunValidation implements DocumentLookup {
  private static final int ITEMS_PER_RECORD = 10;

  private DryRunValidation() {}

  /** Returns the number of {@code sources} that the mapping of {@code index} has accepted. */
  public static long validateSources(IndexInfo index, List<byte[]> sources) throws IOException {
    ShardWriter writer =
        new PrimaryWriter(
            new ShardId(index.getUuid(), 0),
            1,
            Branch.MIN_INCARNATION,
            new RecordDecoder(),
            new DryRunValidation(),
            new WriteLimits());
    List<WriteItem> items = sources.stream().map(DryRunValidation::createItem).toList();
    for (int start = 0; start < items.size(); start += ITEMS_PER_RECORD) {
      var _ =
          writer.prepare(
              new RequestId(1, start),
              items.subList(start, Math.min(items.size(), start + ITEMS_PER_RECORD)),
              index);
    }
    return writer.getPreparedEnd();
  }

  private static WriteItem createItem(byte[] source) {
    long condition = WriteItem.UNCONDITIONAL;
    return new WriteItem(
        WriteItem.Type.CREATE, null, condition, condition, source, 0, source.length);
  }

  @Override
  public long getAppliedEnd() {
    return 0;
  }

  @Override
  public @Nullable StoredDocument findDocument(String id) {
    return null;
  }

  @Override
  public RecordSnapshot acquireRecords() {
    throw new UnsupportedOperationException("an event without an id needs no record");
  }

  @Override
  public ShardStatistics getStatistics() {
    return new ShardStatistics(0, 0, 0, 0);
  }
}
