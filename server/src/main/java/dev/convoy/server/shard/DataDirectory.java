package dev.convoy.server.shard;

import dev.convoy.model.ShardId;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.DiskPosition;
import dev.convoy.protocol.replication.boot.BootRecord;
import dev.convoy.storage.BirthMarker;
import dev.convoy.storage.DurableFiles;
import dev.convoy.storage.FullDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.Lock;
import org.apache.lucene.util.IOUtils;

/**
 * A node's shard data, locked against a second process; docs/formats-node.md has the layout. Files
 * with other names are ignored and kept.
 */
final class DataDirectory implements Closeable {
  static final String LOG_NAME = "wal";

  private static final Pattern SHARD_NAME = Pattern.compile("[0-9a-f]{16}-\\d{1,9}");
  private static final Pattern COPY_NAME = Pattern.compile("(" + SHARD_NAME + ")\\.(\\d{1,18})");

  final ObsoleteFiles obsoleteFiles = new ObsoleteFiles();

  private final Path root;
  private final Directory lockDirectory;
  private final Lock lock;

  /** A directory with the files of one copy. */
  record CopyLocation(ShardId shardId, long copyId, Path path) {}

  /** Needs no disk space if a node has used {@code root} before. */
  DataDirectory(Path root) throws IOException {
    this.root = root;
    lockDirectory = FSDirectory.open(root);
    lock = lockDirectory.obtainLock("shards.lock");
    for (String name : List.of(LOG_NAME, "shards", "rebuilds", "scratch", "damaged")) {
      Files.createDirectories(root.resolve(name));
    }
    for (String name : FSDirectory.listAll(getScratchDirectory())) {
      obsoleteFiles.deleteRecursively(getScratchDirectory().resolve(name));
    }
    checkHardLinks();
    DurableFiles.syncDirectory(root);
    // A killed process can have created a copy's directory without syncing its name.
    DurableFiles.syncDirectory(root.resolve("shards"));
  }

  static boolean namesShard(String fileName) {
    return SHARD_NAME.matcher(fileName).find();
  }

  static List<ShardId> listShards(Path directory) throws IOException {
    return listSubdirectories(directory, SHARD_NAME)
        .map(name -> ShardId.parse(name.group()))
        .toList();
  }

  static List<CopyLocation> listCopies(Path directory) throws IOException {
    return listSubdirectories(directory, COPY_NAME)
        .map(
            name ->
                new CopyLocation(
                    ShardId.parse(name.group(1)),
                    Long.parseLong(name.group(2)),
                    directory.resolve(name.group())))
        .toList();
  }

  static void moveDurably(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(Objects.requireNonNull(target.getParent()));
  }

  Path getScratchDirectory() {
    return root.resolve("scratch");
  }

  Path getTermsDirectory() {
    return root.resolve("terms");
  }

  Path getLogDirectory() {
    return root.resolve(LOG_NAME);
  }

  Path getShardsDirectory() {
    return root.resolve("shards");
  }

  Path getCopyDirectory(ShardId shardId, long copyId) {
    return getShardsDirectory().resolve(shardId + "." + copyId);
  }

  /** Returns the directory for a download, which keeps its files so that a retry can resume. */
  Path getRebuildDirectory(ShardId shardId) {
    return root.resolve("rebuilds").resolve(shardId.toString());
  }

  DamageDirectory getDamageDirectory() {
    return new DamageDirectory(
        root.resolve("damaged"), getScratchDirectory(), getShardsDirectory(), obsoleteFiles);
  }

  void deleteRebuildsExcept(Set<ShardId> shardIds) throws IOException {
    for (ShardId shardId : listShards(root.resolve("rebuilds"))) {
      if (!shardIds.contains(shardId)) {
        obsoleteFiles.deleteRecursively(getRebuildDirectory(shardId));
      }
    }
  }

  BirthMarker getBirthMarker() {
    return new BirthMarker(root);
  }

  OrphanDirectory getOrphanDirectory() {
    return new OrphanDirectory(root);
  }

  DiskIdentity readIdentity(String nodeName) throws IOException {
    return DiskIdentity.read(root, nodeName);
  }

  void writePosition(DiskPosition position) throws IOException {
    DiskIdentity.getPositionFile(root).write(position.toByteArray());
  }

  static BootRecord readBootRecord(Path root) throws IOException {
    Path file = root.resolve("boot");
    return Files.notExists(file) ? BootRecord.NONE : BootRecord.decode(Files.readAllBytes(file));
  }

  void writeBootRecord(BootRecord record, ClusterInfo cluster) throws IOException {
    Path temporary =
        Files.write(root.resolve("boot.tmp"), record.encode(FeatureLevel.getActiveNumber(cluster)));
    IOUtils.fsync(temporary, false);
    moveDurably(temporary, root.resolve("boot"));
  }

  boolean isFullDisk(Throwable failure) {
    return FullDisk.isCauseOf(failure, root);
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(lock, lockDirectory);
  }

  private static Stream<Matcher> listSubdirectories(Path directory, Pattern pattern)
      throws IOException {
    return Stream.of(FSDirectory.listAll(directory))
        .map(pattern::matcher)
        .filter(name -> name.matches() && mayBeDirectory(directory.resolve(name.group())));
  }

  /** An entry whose attributes cannot be read must not pass for a missing one. */
  private static boolean mayBeDirectory(Path path) {
    return !Files.isRegularFile(path) && !Files.notExists(path);
  }

  /** Without them writes would succeed, and every flush would fail. */
  private void checkHardLinks() throws IOException {
    Path file = getScratchDirectory().resolve("link-target");
    Path link = getScratchDirectory().resolve("link");
    try {
      Files.createLink(link, Files.createFile(file));
    } catch (IOException | UnsupportedOperationException failure) {
      if (!isFullDisk(failure)) {
        throw new IOException(
            "the file system of data_dir [" + root + "] must support hard links: " + failure,
            failure);
      }
    } finally {
      IOUtils.deleteFilesIgnoringExceptions(file, link);
    }
  }
}
