package dev.convoy.model;

import dev.convoy.model.format.FeatureLevel;
import java.util.HexFormat;

/**
 * Packs an epoch into one positive {@code long} that orders as (number, random id). Clusters that
 * are promoted without knowing of each other can choose the same number, but not the same id.
 *
 * <p>A value below 2^32 is a plain number without an id: the first epoch of a catalog, or one that
 * began at {@link FeatureLevel#INITIAL}. Those precede every packed epoch of their catalog.
 */
public final class Epochs {
  public static final long FIRST = 1;

  private static final int ID_BITS = Integer.SIZE;

  private Epochs() {}

  public static long pack(long number, int id) {
    return number << ID_BITS | Integer.toUnsignedLong(id);
  }

  public static boolean isPacked(long epoch) {
    return epoch >>> ID_BITS != 0;
  }

  /** Returns the number that the REST API shows. */
  public static long getNumber(long epoch) {
    return isPacked(epoch) ? epoch >>> ID_BITS : epoch;
  }

  /**
   * Returns text such as {@code 2-09af31c7} that no other epoch has, and that suits index names.
   */
  public static String format(long epoch) {
    return isPacked(epoch)
        ? getNumber(epoch) + "-" + HexFormat.of().toHexDigits((int) epoch)
        : Long.toString(epoch);
  }
}
