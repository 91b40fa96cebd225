package dev.convoy.server.shard;

import dev.convoy.model.ShardId;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes files that the node no longer needs. A failure stops nothing: the path is reported until
 * it is gone, and the next boot tries again. Thread-safe, and every method blocks.
 */
final class ObsoleteFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(ObsoleteFiles.class);
  private static final int MAX_LISTED_PATHS = 10;

  private final Set<Path> undeletedPaths = new ConcurrentSkipListSet<>();

  void deleteRecursively(Path path) {
    try {
      IOUtils.rm(path);
    } catch (IOException _) {
      restoreOwnerPermissions(path.toFile());
      try {
        IOUtils.rm(path);
      } catch (IOException failure) {
        LOGGER.warn("could not delete {}", path, failure);
        undeletedPaths.add(path);
      }
    }
  }

  boolean mayHoldRecords(ShardId shardId) {
    // Some directories in scratch are not named after their shard.
    return listUndeletedPaths().stream()
        .map(path -> String.valueOf(path.getFileName()))
        .anyMatch(name -> name.contains(shardId.toString()) || !DataDirectory.namesShard(name));
  }

  @Nullable String findProblem() {
    List<Path> paths = listUndeletedPaths();
    return paths.isEmpty()
        ? null
        : "%d obsolete paths could not be deleted, among them %s"
            .formatted(paths.size(), paths.stream().limit(MAX_LISTED_PATHS).toList());
  }

  private List<Path> listUndeletedPaths() {
    undeletedPaths.removeIf(path -> Files.notExists(path, LinkOption.NOFOLLOW_LINKS));
    return List.copyOf(undeletedPaths);
  }

  private static void restoreOwnerPermissions(File directory) {
    if (Files.isDirectory(directory.toPath(), LinkOption.NOFOLLOW_LINKS)
        && directory.setReadable(true)
        && directory.setWritable(true)
        && directory.setExecutable(true)) {
      File[] children = directory.listFiles();
      if (children != null) {
        List.of(children).forEach(ObsoleteFiles::restoreOwnerPermissions);
      }
    }
  }
}
