package dev.convoy.server.shard;

import dev.convoy.model.proto.Command;
import dev.convoy.protocol.replication.boot.BootRecord;
import dev.convoy.server.metadata.client.MetadataService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the controllers that a boot record is durable, so that they recognize an older disk. */
final class BootConfirmation {
  private static final Logger LOGGER = LoggerFactory.getLogger(BootConfirmation.class);

  private BootConfirmation() {}

  /**
   * Runs {@code callback} once the confirmation is committed. Retries until {@code scheduler} is
   * closed.
   */
  static void confirmSession(
      MetadataService metadata,
      BootRecord bootRecord,
      ScheduledExecutorService scheduler,
      Runnable callback) {
    Command command = bootRecord.createConfirmation();
    Runnable retry = () -> confirmSession(metadata, bootRecord, scheduler, callback);
    var _ =
        metadata
            .submit(command)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    callback.run();
                  } else {
                    LOGGER.warn(
                        "cannot confirm boot {} yet: {}",
                        bootRecord.sessionId(),
                        failure.toString());
                    var _ = scheduler.schedule(retry, 1, TimeUnit.SECONDS);
                  }
                });
  }
}
