package dev.convoy.index.search.common;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.IndexInfo;

/** The limits on one search request. */
public final class SearchLimits {
  public static final int DEFAULT_RESULT_WINDOW = 10_000;
  public static final int MAX_RESULT_WINDOW = 1_000_000;
  public static final int MAX_TOP_HITS_WINDOW = 100;
  public static final int MAX_CLAUSE_COUNT = 1_024;
  public static final int MAX_NESTING_DEPTH = 30;
  public static final int MAX_TERM_COUNT = 65_536;
  public static final int MAX_PATTERN_LENGTH = 1_000;
  public static final int MAX_QUERY_TEXT_LENGTH = 32_000;
  public static final int MAX_PARENTHESIS_COUNT = 128;
  public static final int MAX_SORT_KEY_COUNT = 32;
  public static final int MAX_AGGREGATION_COUNT = 1_024;
  public static final int MAX_BUCKET_COUNT = 65_535;

  private SearchLimits() {}

  public static long getMaxResultWindow(IndexInfo index) {
    String window = index.getSettingsOrDefault("index.max_result_window", "");
    return window.isEmpty() ? DEFAULT_RESULT_WINDOW : Long.parseLong(window);
  }

  /** Throws a 400 that names {@code quantity} if {@code value} exceeds {@code limit}. */
  public static void checkLimit(String quantity, long value, long limit) {
    if (value > limit) {
      throw ConvoyException.illegalArgument(
          "%s must be less than or equal to [%d] but was [%d]".formatted(quantity, limit, value));
    }
  }
}
