package dev.convoy.storage;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.VersionRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A file that holds its own birth time. Copying a directory gives the file a new one, while a
 * rename, a change of owner and a volume snapshot keep it. On a file system without birth times, no
 * marker is written and no directory counts as a copy.
 */
public final class BirthMarker {
  public static final String FILE_NAME = "birth";

  private static final VersionRange VERSIONS = new VersionRange("birth marker", 1, 1);
  private static final long PROBE_OFFSET_SECONDS = 10;

  private final RecordFile file;
  private final CreationTimeReader reader;

  /** Reads {@link BasicFileAttributes#creationTime}. */
  interface CreationTimeReader {
    FileTime readCreationTime(Path path) throws IOException;
  }

  public BirthMarker(Path directory) {
    this(directory, path -> Files.readAttributes(path, BasicFileAttributes.class).creationTime());
  }

  BirthMarker(Path directory, CreationTimeReader reader) {
    this.file = new RecordFile(directory.resolve(FILE_NAME), VERSIONS);
    this.reader = reader;
  }

  /** Returns whether the directory has been copied since the last {@link #markOriginal}. */
  public boolean isCopy() throws IOException {
    Long storedNanos = readStoredNanos();
    Long birthNanos = storedNanos == null ? null : readBirthNanos(file.path());
    return birthNanos != null && !birthNanos.equals(storedNanos);
  }

  /**
   * Durably makes this directory the original. On a full disk that leaves it without a marker until
   * the next call.
   */
  public void markOriginal() throws IOException {
    if (readStoredNanos() != null && !isCopy()) {
      return;
    }
    Path directory = file.path().toAbsolutePath().resolveSibling("");
    Files.deleteIfExists(file.path());
    DurableFiles.syncDirectory(directory);
    try {
      // RecordFile writes into an existing temporary file, and its rename keeps the birth time.
      Long birthNanos = readBirthNanos(Files.write(file.getTemporaryPath(), new byte[0]));
      if (birthNanos != null) {
        file.write(ByteBuffer.allocate(Long.BYTES).putLong(birthNanos).array());
      }
    } catch (IOException failure) {
      if (!FullDisk.isCauseOf(failure, directory)) {
        throw failure;
      }
    } finally {
      Files.deleteIfExists(file.getTemporaryPath());
    }
  }

  /** A corrupt marker proves nothing, and counts as a missing one. */
  private @Nullable Long readStoredNanos() throws IOException {
    try {
      byte[] content = file.read();
      return content == null || content.length != Long.BYTES
          ? null
          : ByteBuffer.wrap(content).getLong();
    } catch (CorruptDataException _) {
      return null;
    }
  }

  /** Returns null without birth times, in whose place Java reports the modification time. */
  private @Nullable Long readBirthNanos(Path path) throws IOException {
    FileTime creationTime = reader.readCreationTime(path);
    if (creationTime.equals(Files.getLastModifiedTime(path))) {
      // A later time, because macOS lowers the birth time to an earlier modification time.
      Files.setLastModifiedTime(
          path, FileTime.from(creationTime.toInstant().plusSeconds(PROBE_OFFSET_SECONDS)));
      if (!reader.readCreationTime(path).equals(creationTime)) {
        return null;
      }
    }
    long nanos = creationTime.to(TimeUnit.NANOSECONDS);
    return nanos > 0 ? nanos : null;
  }
}
