package dev.convoy.model.format;

import dev.convoy.model.proto.ClusterInfo;

/**
 * A set of formats and rules that writers may use once every node of every connected cluster reads
 * them. Readers never consult the level: they accept every version that they know.
 */
public enum FeatureLevel {
  /** The first release, which stores and announces no level. */
  INITIAL(1),
  /** Unique epochs and incarnations, merges by origin, catalog tails and running time. */
  BRANCHES(2),
  /** The safety rules that a node of level 2 would misread or ignore. See docs/upgrade.md. */
  SAFETY_RULES(3),
  /** The formats and rules that {@link Capability} names. Code tests those, not this level. */
  CAPABILITIES(4),
  /** The formats and rules of release 0.4.1. Code tests their {@link Capability} too. */
  CORRECTIONS(5);

  /** The highest level that this build supports. */
  public static final FeatureLevel LATEST = CORRECTIONS;

  /** The lowest level of a peer and of a running cluster. Controllers migrate a lower one. */
  public static final FeatureLevel MIN_SUPPORTED = SAFETY_RULES;

  private final int number;

  FeatureLevel(int number) {
    this.number = number;
  }

  /** Returns the number of the level in force in {@code cluster}. */
  public static int getActiveNumber(ClusterInfo cluster) {
    return Math.max(INITIAL.number, cluster.getFeatureLevel());
  }

  public int getNumber() {
    return number;
  }

  public boolean isActive(ClusterInfo cluster) {
    return getActiveNumber(cluster) >= number;
  }
}
