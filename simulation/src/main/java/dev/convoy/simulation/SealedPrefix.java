package dev.convoy.simulation;

/**
 * The compacted part of a copy: it has no history below {@code end}, nor tombstones below {@code
 * purgeEnd}.
 */
record SealedPrefix(long end, long purgeEnd) {
  static final SealedPrefix NONE = new SealedPrefix(0, 0);
}
