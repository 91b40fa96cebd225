package dev.convoy.server.http;

/** What a caller must hold to use a {@link Route}. */
public enum Privilege {
  /** No credential: health checks and static files that reveal no data. */
  PUBLIC,
  /** Any valid credential. */
  AUTHENTICATED,
  READ,
  WRITE,
  /** Adding documents, which {@link #WRITE} includes. It opens the same routes. */
  CREATE_DOC,
  /**
   * Both {@link #READ} and {@link #WRITE}, for a write whose response reveals what matches a query.
   */
  READ_AND_WRITE,
  FOLLOW,
  ADMIN
}
