package dev.convoy.server.http;

/** What a client's parser requires of a response beyond the documented format. */
public enum ClientDialect {
  /** Ignores unknown keys. */
  STANDARD,

  /** A generated Java client, which ignores unknown keys and throws if a required one is absent. */
  TYPED_JAVA,

  /** OpenSearch's high-level Java client, which rejects an unknown key in a bulk response. */
  OPENSEARCH_HIGH_LEVEL,

  /** The same client of Elasticsearch 7, which also requires {@code _type} on a document. */
  ELASTICSEARCH_HIGH_LEVEL;

  /**
   * The high-level clients send the {@code User-Agent} of the low-level client that they are built
   * on. Spring Data replaces that of Elasticsearch's generated client.
   */
  static ClientDialect fromUserAgent(String userAgent) {
    if (userAgent.startsWith("elastic-java/")
        || userAgent.startsWith("opensearch-java/")
        || userAgent.startsWith("spring-data-")) {
      return TYPED_JAVA;
    }
    if (userAgent.startsWith("Apache-HttpAsyncClient/")) {
      return OPENSEARCH_HIGH_LEVEL;
    }
    return userAgent.startsWith("elasticsearch-java/7.") ? ELASTICSEARCH_HIGH_LEVEL : STANDARD;
  }

  /**
   * Returns whether the client of {@code bulk} would reject {@code _checkpoint}. A high-level
   * client always sends {@code timeout}, which tells it from most programs on a low-level one.
   */
  public static boolean rejectsUnknownKeys(RestRequest bulk) {
    return bulk.context().getClientDialect().isHighLevel() && bulk.findParameter("timeout") != null;
  }

  public boolean isJavaClient() {
    return this != STANDARD;
  }

  public boolean isHighLevel() {
    return this == OPENSEARCH_HIGH_LEVEL || this == ELASTICSEARCH_HIGH_LEVEL;
  }

  public boolean requiresType() {
    return this == ELASTICSEARCH_HIGH_LEVEL;
  }
}
