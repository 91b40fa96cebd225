package dev.convoy.cli.bench.load;

import java.io.IOException;

/** A response whose status is not 2xx. */
final class HttpStatusException extends IOException {
  private static final long serialVersionUID = 1;

  private final int status;

  HttpStatusException(int status, String bodyExcerpt) {
    super("HTTP " + status + ": " + bodyExcerpt);
    this.status = status;
  }

  int getStatus() {
    return status;
  }
}
