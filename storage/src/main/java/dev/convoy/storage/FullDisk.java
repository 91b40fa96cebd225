package dev.convoy.storage;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Recognizes the failure of a write for lack of space, which says nothing about existing files. */
public final class FullDisk {
  /** The JDK exposes ENOSPC, EDQUOT and EFBIG only as the C library's messages. */
  private static final List<String> MESSAGES =
      List.of("No space left on device", "quota exceeded", "File too large");

  private static final long MIN_USABLE_BYTES = 2 << 20;

  private FullDisk() {}

  /** Also consults the free space of {@code directory}, because the message may be translated. */
  public static boolean isCauseOf(Throwable failure, Path directory) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof IOException
          && (MESSAGES.stream().anyMatch(String.valueOf(cause.getMessage())::contains)
              || hasNoSpace(directory.toFile()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasNoSpace(File directory) {
    return directory.getTotalSpace() > 0 && directory.getUsableSpace() < MIN_USABLE_BYTES;
  }
}
