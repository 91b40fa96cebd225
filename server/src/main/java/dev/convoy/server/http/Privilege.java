package dev.convoy.server.http;

/** What a caller must hold to use a {@link Route}. */
public enum Privilege {
  /** No credential: health checks and static files that reveal no data. */
  PUBLIC,
  /** Any valid credential. */
  AUTHENTICATED,
  READ,
  WRITE,
  FOLLOW,
  ADMIN
}
