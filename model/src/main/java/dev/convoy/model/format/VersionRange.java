package dev.convoy.model.format;

/** The versions of one disk or wire format that this build reads. Both bounds are inclusive. */
public record VersionRange(String formatName, int minVersion, int maxVersion) {
  /**
   * Returns {@code version} if it is readable. Verify the checksum that covers it first, so that a
   * damaged version field counts as corruption.
   *
   * @throws UnsupportedFormatException if {@code version} is outside the range
   */
  public int checkVersion(int version) {
    if (version < minVersion || version > maxVersion) {
      throw new UnsupportedFormatException(
          "%s has format version %d, but this release reads versions %d to %d"
              .formatted(formatName, version, minVersion, maxVersion));
    }
    return version;
  }
}
