package dev.convoy.index.engine.segment;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a segment file: its range of sequence numbers and its checksum. Copies flush at
 * different points, and the checksum keeps different contents from sharing a name.
 *
 * @param compactionEnd 0 unless the file is sealed. Otherwise it is valid only among sealed files
 *     with the same value, which together cover the sequence numbers below it.
 */
public record SegmentName(long firstSeqNo, long end, int checksum, long compactionEnd) {
  /** The suffix of a file that is still being written. */
  public static final String TEMPORARY_SUFFIX = ".segment-tmp";

  private static final Pattern PATTERN =
      Pattern.compile("(\\d{1,18})-(\\d{1,18})-([0-9a-f]{8})(?:-(\\d{1,18}))?\\.segment");

  public SegmentName(long firstSeqNo, long end, int checksum) {
    this(firstSeqNo, end, checksum, 0);
  }

  public static @Nullable SegmentName parse(String fileName) {
    Matcher matcher = PATTERN.matcher(fileName);
    return matcher.matches()
        ? new SegmentName(
            Long.parseLong(matcher.group(1)),
            Long.parseLong(matcher.group(2)),
            HexFormat.fromHexDigits(matcher.group(3)),
            matcher.group(4) == null ? 0 : Long.parseLong(matcher.group(4)))
        : null;
  }

  public boolean isSealed() {
    return compactionEnd > 0;
  }

  public Path resolvePath(Path directory) {
    return directory.resolve(
        firstSeqNo
            + "-"
            + end
            + "-"
            + HexFormat.of().toHexDigits(checksum)
            + (isSealed() ? "-" + compactionEnd : "")
            + ".segment");
  }
}
