package dev.convoy.server.metadata.raft;

import dev.convoy.model.CorruptDataException;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import dev.convoy.storage.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.util.IOUtils;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots in the directory of a Raft group. Ratis receives one under {@code tmp/}, renames
 * {@code sm} to {@code sm.tmpTIME}, renames the received directory to {@code sm}, and deletes the
 * former one. It syncs none of that, and takes a failed read for a missing snapshot.
 */
record RaftSnapshots(Path groupDirectory) {
  private static final Pattern NAME = Pattern.compile("snapshot\\.(\\d+)_(\\d+)");
  private static final Pattern DIGEST_LINE = Pattern.compile("([0-9a-f]{32}) [ *](?:.*/)?(.+)");
  private static final Pattern REPLACED_DIRECTORY_NAME = Pattern.compile("sm\\.tmp.*");
  private static final Pattern RECEIVED_DIRECTORY_NAME = Pattern.compile("snapshot-.*");

  /** A snapshot that matches its digest. */
  @SuppressWarnings("ArrayRecordComponent")
  record Snapshot(Path path, LogEntryId lastEntry, MD5Hash digest, byte[] content) {}

  /** Returns null if there is none. Throws a {@link CorruptDataException} if it is damaged. */
  @Nullable Snapshot readLatest() throws IOException {
    Path directory = findDirectory();
    List<MatchResult> names = listSnapshots(directory);
    if (names.isEmpty()) {
      return null;
    }
    // Ratis purges no log while any digest is malformed. After a crash, one can be missing.
    MD5Hash storedDigest = null;
    for (MatchResult name : names) {
      storedDigest = readDigest(directory, name.group());
    }
    MatchResult latest = names.getLast();
    Path path = directory.resolve(latest.group());
    byte[] content = RaftFileAccess.readFile(path);
    MD5Hash digest = MD5Hash.newInstance(MD5FileUtil.newMD5().digest(content));
    if (storedDigest != null && !storedDigest.equals(digest)) {
      throw new CorruptDataException("digest mismatch in " + path);
    }
    var lastEntry =
        new LogEntryId(Long.parseLong(latest.group(1)), Long.parseLong(latest.group(2)));
    return new Snapshot(path, lastEntry, digest, content);
  }

  /** Undoes or finishes an interrupted installation, and makes the snapshots durable. */
  void recover() throws IOException {
    Path directory = groupDirectory.resolve("sm");
    Path source = findDirectory();
    if (!source.equals(directory)) {
      IOUtils.rm(directory);
      Files.move(source, directory, StandardCopyOption.ATOMIC_MOVE);
    }
    Files.createDirectories(directory);
    syncSnapshots(directory);
    DurableFiles.syncDirectory(groupDirectory);
    for (MatchResult name : RaftFileAccess.listNames(groupDirectory, REPLACED_DIRECTORY_NAME)) {
      IOUtils.rm(groupDirectory.resolve(name.group()));
    }
    deleteReceivedFiles();
  }

  /** Call it before Ratis renames a received directory. */
  void syncReceivedFiles() throws IOException {
    Path parent = groupDirectory.resolve("tmp");
    for (MatchResult name : RaftFileAccess.listNames(parent, RECEIVED_DIRECTORY_NAME)) {
      syncSnapshots(parent.resolve(name.group()));
    }
  }

  /** Deletes the received parts of snapshots, which Ratis keeps after a failed installation. */
  void deleteReceivedFiles() throws IOException {
    IOUtils.rm(groupDirectory.resolve("tmp"));
  }

  /** Returns {@code sm}, or its former content if an installation ended between its renames. */
  private Path findDirectory() throws IOException {
    Path directory = groupDirectory.resolve("sm");
    return !listSnapshots(directory).isEmpty()
        ? directory
        : RaftFileAccess.listNames(groupDirectory, REPLACED_DIRECTORY_NAME).stream()
            .map(name -> groupDirectory.resolve(name.group()))
            .max(Comparator.naturalOrder())
            .orElse(directory);
  }

  private static List<MatchResult> listSnapshots(Path directory) throws IOException {
    return RaftFileAccess.listNames(directory, NAME).stream()
        .sorted(Comparator.comparingLong(name -> Long.parseLong(name.group(2))))
        .toList();
  }

  private static void syncSnapshots(Path directory) throws IOException {
    for (MatchResult name : listSnapshots(directory)) {
      RaftFileAccess.syncFile(directory.resolve(name.group()));
    }
    DurableFiles.syncDirectory(directory);
  }

  private static @Nullable MD5Hash readDigest(Path directory, String snapshotName)
      throws IOException {
    Path file = directory.resolve(snapshotName + MD5FileUtil.MD5_SUFFIX);
    byte[] content = RaftFileAccess.readFileIfExists(file);
    if (content == null) {
      return null;
    }
    Matcher line = DIGEST_LINE.matcher(new String(content, StandardCharsets.UTF_8).trim());
    if (!line.matches() || !line.group(2).equals(snapshotName)) {
      throw new CorruptDataException(file + " holds no digest of " + snapshotName);
    }
    return MD5Hash.newInstance(line.group(1));
  }
}
