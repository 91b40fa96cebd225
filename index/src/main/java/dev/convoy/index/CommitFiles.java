package dev.convoy.index;

import dev.convoy.model.HighWaterMarks;
import java.io.Closeable;
import java.nio.file.Path;
import java.util.List;

/**
 * The files of a commit that holds exactly the operations below {@link #getEnd}. They stay
 * unchanged until {@link #close}. Copying them into an empty directory yields an equal {@link
 * ShardIndex}.
 */
public interface CommitFiles extends Closeable {
  long getEnd();

  long getDigest();

  /** Returns the marks at exactly {@link #getEnd}. */
  HighWaterMarks getMarks();

  /** Returns the files, all directly in the shard's directory. A name is never reused there. */
  List<Path> listFiles();
}
