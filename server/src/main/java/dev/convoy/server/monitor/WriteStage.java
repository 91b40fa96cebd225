package dev.convoy.server.monitor;

/** A timed part of a write. See the metric {@code convoy_write_stage_seconds} in the manual. */
public enum WriteStage {
  // On the coordinator, once per bulk, in this order.
  RECEIVE,
  PARSE,
  ROUTE,
  PRIMARIES,
  RENDER,

  /** On the coordinator, once per request to a node with primaries. */
  PRIMARY_REQUEST,

  // On a primary's node, once per such request, in this order.
  QUEUE,
  VALIDATE,
  LOOP,
  COMMIT,
  RESPOND,

  /** On every copy's node, once per log frame: until the protocol loop knows it to be durable. */
  FSYNC,

  // On a leader's node, once per frame that is packed for followers.
  PACKER_QUEUE,
  PACK
}
