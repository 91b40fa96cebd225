package dev.convoy.server.shard;

import dev.convoy.model.ShardId;
import dev.convoy.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.Lock;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a node's shard data, locked against a second process.
 *
 * <pre>
 * boot                    the {@link BootRecord}
 * wal/                    the write-ahead log
 * shards/SHARD.COPY_ID/   a copy's commit
 * rebuilds/               replacements that are not installed yet
 * scratch/                temporary files, deleted at every start
 * damaged/SHARD, wal      files that failed their checks
 * </pre>
 */
final class DataDirectory implements Closeable {
  static final String LOG_NAME = "wal";

  private final Path root;
  private final Directory lockDirectory;
  private final Lock lock;

  /** A directory under {@code shards}. */
  record CopyLocation(ShardId shardId, long copyId, Path path) {}

  DataDirectory(Path root) throws IOException {
    this.root = root;
    lockDirectory = FSDirectory.open(root);
    lock = lockDirectory.obtainLock("shards.lock");
    IOUtils.rm(getScratchDirectory());
    for (String name : List.of(LOG_NAME, "shards", "rebuilds", "scratch", "damaged")) {
      Files.createDirectories(root.resolve(name));
    }
    DurableFiles.syncDirectory(root);
  }

  Path getScratchDirectory() {
    return root.resolve("scratch");
  }

  Path getLogDirectory() {
    return root.resolve(LOG_NAME);
  }

  Path getCopyDirectory(ShardId shardId, long copyId) {
    return root.resolve("shards").resolve(shardId + "." + copyId);
  }

  /** Returns the directory for a download, which keeps its files so that a retry can resume. */
  Path getRebuildDirectory(ShardId shardId) {
    return root.resolve("rebuilds").resolve(shardId.toString());
  }

  void deleteRebuildsExcept(Set<ShardId> shardIds) throws IOException {
    for (String name : listNames("rebuilds")) {
      if (!shardIds.contains(ShardId.parse(name))) {
        IOUtils.rm(getRebuildDirectory(ShardId.parse(name)));
      }
    }
  }

  List<CopyLocation> listCopies() throws IOException {
    List<CopyLocation> copies = new ArrayList<>();
    for (String name : listNames("shards")) {
      int separator = name.indexOf('.');
      ShardId shardId = ShardId.parse(name.substring(0, separator));
      long copyId = Long.parseLong(name.substring(separator + 1));
      copies.add(new CopyLocation(shardId, copyId, getCopyDirectory(shardId, copyId)));
    }
    return copies;
  }

  BootRecord readBootRecord() throws IOException {
    Path file = root.resolve("boot");
    return Files.exists(file) ? BootRecord.decode(Files.readAllBytes(file)) : BootRecord.NONE;
  }

  void writeBootRecord(BootRecord record) throws IOException {
    Path temporary = Files.write(root.resolve("boot.tmp"), record.encode());
    IOUtils.fsync(temporary, false);
    moveDurably(temporary, root.resolve("boot"));
  }

  /** Durably marks {@code name} as damaged, and keeps {@code files} under the mark. */
  void markDamaged(String name, @Nullable Path files) throws IOException {
    Path mark = Files.createDirectories(getDamageMark(name));
    DurableFiles.syncDirectory(root.resolve("damaged"));
    if (files != null) {
      Path target = mark.resolve(files.getFileName());
      IOUtils.rm(target);
      moveDurably(files, target);
    }
  }

  Path getDamageMark(String name) {
    return root.resolve("damaged").resolve(name);
  }

  List<String> listDamagedNames() throws IOException {
    return listNames("damaged");
  }

  static void moveDurably(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(Objects.requireNonNull(target.getParent()));
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(lock, lockDirectory);
  }

  private List<String> listNames(String directory) throws IOException {
    return List.of(FSDirectory.listAll(root.resolve(directory)));
  }
}
