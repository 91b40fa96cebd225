package dev.convoy.index.mapping;

/** What the zone name in a date means. A logged value keeps the rule that it was accepted under. */
enum ZoneNameRule {
  /** The name only selects a region. */
  REGION,

  /** Like {@link #EXACT}, but a few names, such as EST and CET, only select a region. */
  LOGGED,

  /** The region must have that name at that time, and the name selects among repeated times. */
  EXACT
}
