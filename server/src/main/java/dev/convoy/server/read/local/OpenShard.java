package dev.convoy.server.read.local;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.read.Freshness;

/** A snapshot that is being read, and how fresh it was when it was acquired. */
record OpenShard(IndexInfo index, SharedSnapshot shared, Freshness freshness) {
  ShardSnapshot getSnapshot() {
    return shared.getSnapshot();
  }
}
