package dev.convoy.index.engine.segment;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a segment file: its range of sequence numbers and its checksum. Copies flush at
 * different points, and the checksum keeps different contents from sharing a name.
 */
public record SegmentName(long firstSeqNo, long end, int checksum) {
  /** The suffix of a file that is still being written. */
  public static final String TEMPORARY_SUFFIX = ".segment-tmp";

  private static final Pattern PATTERN =
      Pattern.compile("(\\d{1,18})-(\\d{1,18})-([0-9a-f]{8})\\.segment");

  public static @Nullable SegmentName parse(String fileName) {
    Matcher matcher = PATTERN.matcher(fileName);
    return matcher.matches()
        ? new SegmentName(
            Long.parseLong(matcher.group(1)),
            Long.parseLong(matcher.group(2)),
            HexFormat.fromHexDigits(matcher.group(3)))
        : null;
  }

  public Path resolvePath(Path directory) {
    return directory.resolve(
        firstSeqNo + "-" + end + "-" + HexFormat.of().toHexDigits(checksum) + ".segment");
  }
}
