package dev.convoy.server.metadata.raft;

import dev.convoy.model.CorruptDataException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** File operations that never take a failed system call for a missing file. */
final class RaftFileAccess {
  /** A file could be opened, but not read, as with a bad sector. */
  static final class UnreadableFileException extends IOException {
    UnreadableFileException(Path file, Exception cause) {
      super("cannot read " + file + ": " + cause.getMessage(), cause);
    }
  }

  private RaftFileAccess() {}

  /** Returns the names in {@code directory} that match, or none if it does not exist. */
  static List<MatchResult> listNames(Path directory, Pattern pattern) throws IOException {
    List<MatchResult> matches = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        Matcher matcher = pattern.matcher(String.valueOf(entry.getFileName()));
        if (matcher.matches()) {
          matches.add(matcher.toMatchResult());
        }
      }
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (NotDirectoryException _) {
      throw new CorruptDataException(directory + " is not a directory");
    } catch (DirectoryIteratorException failure) {
      throw new UnreadableFileException(directory, failure);
    }
    return matches;
  }

  static byte[] readFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      try {
        return input.readAllBytes();
      } catch (IOException failure) {
        throw new UnreadableFileException(file, failure);
      }
    }
  }

  static byte @Nullable [] readFileIfExists(Path file) throws IOException {
    try {
      return readFile(file);
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ)) {
      channel.force(false);
    }
  }
}
