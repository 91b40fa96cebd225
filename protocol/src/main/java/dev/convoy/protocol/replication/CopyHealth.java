package dev.convoy.protocol.replication;

/** The state of a damaged copy, as health and metrics show it. See docs/damage.md. */
public enum CopyHealth {
  /** The only copy has an unreadable part. It keeps serving, and reads of that part fail. */
  DEGRADED,
  /** Its files and records are set aside, and a replacement is catching up. */
  REPLACEABLE,
  /** No copy is known to hold every committed operation, so the shard waits for an operator. */
  QUARANTINED
}
