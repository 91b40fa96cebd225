package dev.convoy.index.engine.column;

/** Determines the meaning of {@link Column#values}. Segment files store the constants' names. */
public enum ColumnType {
  /** Signed integers, ascending within a document. */
  NUMERIC,
  /** Like {@link #NUMERIC}, for a long or integer field, which is often searched by exact value. */
  INTEGRAL,
  /** The sequence number: exactly one per document. */
  SEQ_NO,
  /** The encoded latitude in the high half and longitude in the low half, ascending. */
  GEO_POINT,
  /** Term ids, distinct and in term order within a document. */
  KEYWORD,
  /** One norm per document. The tokens are only in {@link Column#terms}. */
  TEXT
}
