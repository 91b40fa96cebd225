package dev.convoy.server.copy;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns a failure that leaves the log's state unknown into a crash, which the protocol handles. */
public final class FailStop {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailStop.class);
  private static final int EXIT_STATUS = 70;

  private FailStop() {}

  /** A second caller waits, because its halt could cut off the first one's message. */
  public static synchronized void haltNode(String component, Throwable failure) {
    try {
      LOGGER.error("stopping the node because {} failed", component, failure);
    } finally {
      // Writes what the log has queued.
      System.err.close();
      // Shutdown hooks must not run: they would record a clean shutdown.
      Runtime.getRuntime().halt(EXIT_STATUS);
    }
  }
}
