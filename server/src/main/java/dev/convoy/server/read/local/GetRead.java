package dev.convoy.server.read.local;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.ShardReadException;
import dev.convoy.index.search.common.WireLists;
import dev.convoy.index.search.hit.Hit;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ShardId;
import dev.convoy.transport.Action;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Looks documents up by id. A node's result holds those that it found in the shards it read. */
public record GetRead(Collection<Key> keys) implements ShardRead<List<GetRead.Found>> {
  public record Key(ShardId shardId, String id) {
    static Key readFrom(ByteReader input) {
      return new Key(input.readShardId(), input.readString());
    }

    void writeTo(ByteWriter output) {
      output.writeShardId(shardId);
      output.writeString(id);
    }
  }

  public record Found(Key key, StoredDocument document) {}

  public static GetRead readFrom(ByteReader input) {
    return new GetRead(WireLists.readList(input, Key::readFrom));
  }

  @Override
  public Action getAction() {
    return Action.GET;
  }

  @Override
  public void writeTo(ByteWriter output) {
    WireLists.writeList(output, keys, Key::writeTo);
  }

  @Override
  public List<Found> execute(ShardBatches shards, SearchBudget budget) {
    List<Found> found = new ArrayList<>();
    do {
      found.addAll(findDocuments(shards.getBatch(), budget));
    } while (shards.openNextBatch());
    return found;
  }

  private List<Found> findDocuments(List<OpenShard> shards, SearchBudget budget) {
    Map<ShardId, ShardSnapshot> snapshots = new HashMap<>();
    shards.forEach(shard -> snapshots.put(shard.getSnapshot().getShardId(), shard.getSnapshot()));
    List<Found> found = new ArrayList<>();
    for (Key key : keys) {
      ShardSnapshot snapshot = snapshots.get(key.shardId);
      if (snapshot != null) {
        ShardReadException.attributeFailure(key.shardId, () -> findDocument(snapshot, key.id))
            .ifPresent(
                document -> {
                  budget.reserveBytes(document.source().length);
                  found.add(new Found(key, document));
                });
      }
    }
    return found;
  }

  private static Optional<StoredDocument> findDocument(ShardSnapshot snapshot, String id)
      throws IOException {
    long seqNo = snapshot.findSeqNo(id);
    return seqNo < 0 ? Optional.empty() : Optional.of(snapshot.readDocument(seqNo));
  }

  @Override
  public void writeResult(List<Found> result, ByteWriter output) {
    WireLists.writeList(
        output,
        result,
        (found, _) -> {
          found.key.writeTo(output);
          Hit.writeDocument(found.document, output);
        });
  }

  @Override
  public List<Found> readResult(ByteReader input) {
    return WireLists.readList(input, _ -> new Found(Key.readFrom(input), Hit.readDocument(input)));
  }
}
