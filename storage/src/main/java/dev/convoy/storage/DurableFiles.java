package dev.convoy.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;

/** File operations that survive a power loss. */
public final class DurableFiles {
  /** The JDK copies a heap buffer into a cached direct buffer of the size of each write. */
  private static final int MAX_WRITE_BYTES = 1 << 20;

  private DurableFiles() {}

  /** Makes the creations, renames and deletions in {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Creates {@code directory} and its missing ancestors, durably. */
  public static void createDirectories(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent, attributes);
      Files.createDirectories(directory, attributes);
      try {
        syncDirectory(parent);
      } catch (IOException failure) {
        // A repeated call would take the directory for durable. Only an empty one is deleted.
        var _ = directory.toFile().delete();
        throw failure;
      }
    }
  }

  /** Creates or truncates {@code path}. */
  public static FileChannel openForOverwrite(Path path) throws IOException {
    return FileChannel.open(
        path,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.WRITE);
  }

  /** Like {@link #writeFully}, and then makes the file's content durable. */
  public static void writeAndSync(FileChannel channel, ByteBuffer source, long position)
      throws IOException {
    writeFully(channel, source, position);
    channel.force(false);
  }

  /** Writes all remaining bytes of {@code source} at file offset {@code position}. No fsync. */
  public static void writeFully(FileChannel channel, ByteBuffer source, long position)
      throws IOException {
    for (int written = 0; written < source.remaining(); ) {
      int length = Math.min(source.remaining() - written, MAX_WRITE_BYTES);
      written +=
          channel.write(source.slice(source.position() + written, length), position + written);
    }
  }
}
