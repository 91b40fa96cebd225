package dev.convoy.server.shard;

import dev.convoy.model.ShardId;
import dev.convoy.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.lucene.store.FSDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the copies that the controllers may only have forgotten, until an operator deletes them.
 * docs/formats-node.md has the layout. Every method blocks.
 *
 * @param root the data directory
 */
record OrphanDirectory(Path root) {
  private static final String NAME = "orphaned";

  /**
   * Moves the files of {@code shardIds} here, and links the log, which holds their unflushed
   * records. Idempotent for one {@code sessionId}, which is that of the disk's boot record.
   */
  void addShards(Set<ShardId> shardIds, long sessionId) throws IOException {
    Path target = root.resolve(NAME).resolve(Long.toString(sessionId));
    linkSegments(Path.of(DataDirectory.LOG_NAME), target);
    try (DirectoryStream<Path> corruptLogs =
        Files.newDirectoryStream(root.resolve("damaged"), DataDirectory.LOG_NAME + "*")) {
      for (Path corruptLog : corruptLogs) {
        linkSegments(root.relativize(corruptLog), target);
      }
    }
    for (DataDirectory.CopyLocation copy : DataDirectory.listCopies(root.resolve("shards"))) {
      if (shardIds.contains(copy.shardId())) {
        moveDirectory(root.relativize(copy.path()), target);
      }
    }
    for (ShardId shardId : DataDirectory.listShards(root.resolve("damaged"))) {
      if (shardIds.contains(shardId)) {
        moveDirectory(Path.of("damaged", shardId.toString()), target);
      }
    }
  }

  /** Returns whether anything is kept. A linked log can hold records of any shard. */
  boolean hasFiles() {
    String[] names = root.resolve(NAME).toFile().list();
    return names != null && names.length > 0;
  }

  @Nullable String findProblem() {
    return hasFiles()
        ? "%s holds shard copies that the controllers have no record of; move or delete it"
            .formatted(root.resolve(NAME))
        : null;
  }

  private void linkSegments(Path logDirectory, Path target) throws IOException {
    Path source = root.resolve(logDirectory);
    Path links = target.resolve(logDirectory);
    DurableFiles.createDirectories(links);
    for (String name :
        Files.exists(source) ? List.of(FSDirectory.listAll(source)) : List.<String>of()) {
      if (name.endsWith(".wal") && Files.notExists(links.resolve(name))) {
        Files.createLink(links.resolve(name), source.resolve(name));
      }
    }
    DurableFiles.syncDirectory(links);
  }

  private void moveDirectory(Path directory, Path target) throws IOException {
    DurableFiles.createDirectories(target.resolve(directory.getName(0)));
    DataDirectory.moveDurably(root.resolve(directory), target.resolve(directory));
  }
}
