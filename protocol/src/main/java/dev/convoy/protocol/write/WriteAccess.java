package dev.convoy.protocol.write;

import dev.convoy.model.WriteItem;

/** What the caller of a write request may do. */
@FunctionalInterface
public interface WriteAccess {
  WriteAccess UNRESTRICTED = (_, _) -> true;

  /**
   * Returns whether the caller may write to the stream or plain index {@code accessName}.
   *
   * @param onlyAdds see {@link WriteItem#onlyAdds}
   */
  boolean permitsWrite(String accessName, boolean onlyAdds);

  /**
   * Returns whether the permitted names are only those that a follower found in its own catalog.
   */
  default boolean isForwarded() {
    return false;
  }
}
