package dev.convoy.index.engine.column;

import java.io.IOException;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.jspecify.annotations.Nullable;

/**
 * Postings that let a search check its deadline within one document. Lucene's queries open their
 * postings themselves, so the check is bound to the opening thread.
 */
public final class CheckedPositions extends FilterLeafReader.FilterPostingsEnum {
  private static final ScopedValue<Runnable> CURRENT_CHECK = ScopedValue.newInstance();
  private static final int POSITIONS_PER_CHECK = 256;

  private final Runnable check;
  private int positionCount;

  private CheckedPositions(PostingsEnum postings, Runnable check) {
    super(postings);
    this.check = check;
  }

  /** The postings that {@code opener} opens run {@code check} while their positions are read. */
  public static <T extends @Nullable Object> T openWithCheck(
      Runnable check, ScopedValue.CallableOp<T, IOException> opener) throws IOException {
    return ScopedValue.where(CURRENT_CHECK, check).call(opener);
  }

  static PostingsEnum wrapIfNeeded(PostingsEnum postings, int flags) {
    return featureRequested(flags, POSITIONS) && CURRENT_CHECK.isBound()
        ? new CheckedPositions(postings, CURRENT_CHECK.get())
        : postings;
  }

  @Override
  public int nextPosition() throws IOException {
    if (++positionCount % POSITIONS_PER_CHECK == 0) {
      check.run();
    }
    return in.nextPosition();
  }
}
