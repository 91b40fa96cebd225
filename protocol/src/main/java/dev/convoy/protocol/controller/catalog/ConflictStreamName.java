package dev.convoy.protocol.controller.catalog;

import dev.convoy.model.AccessPatterns;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.Resource;
import java.util.List;

/**
 * The reserved name of the conflict stream and its template. A merge cannot finish without that
 * stream, so nothing that users define may prevent its creation.
 */
public final class ConflictStreamName {
  public static final String NAME = AccessPatterns.CONFLICT_STREAM;

  /** The template that a merge stores if none exists. No check of the catalog refuses it. */
  public static final Resource DEFAULT_TEMPLATE =
      Resource.newBuilder()
          .setKind(Resource.Kind.INDEX_TEMPLATE)
          .setName(NAME)
          .setJson(
              """
      {"index_patterns": ["convoy-conflicts"], "priority": 1000000, "data_stream": {},
       "template": {"mappings": {"properties": {
         "@timestamp": {"type": "date"}, "index": {"type": "keyword"}, "id": {"type": "keyword"},
         "action": {"type": "keyword"}, "reason": {"type": "text"}, "part": {"type": "integer"},
         "source": {"type": "text"}}}}}
      """)
          .build();

  private ConflictStreamName() {}

  /** Fails if {@code name}, which is to be a plain index or an alias, is the reserved one. */
  public static void checkUnreserved(String name) {
    if (name.equals(NAME)) {
      throw ConvoyException.illegalArgument(
          "[" + NAME + "] is reserved for the data stream of merge conflicts");
    }
  }

  static void checkTemplate(IndexTemplate template) {
    if (template.name().equals(NAME)
        && !(template.createsStream() && template.patterns().equals(List.of(NAME)))) {
      throw ConvoyException.illegalArgument(
          "index template [%s] must have [data_stream] and the index patterns [%s]"
              .formatted(NAME, NAME));
    }
  }

  /**
   * Returns false if {@code indexName} is the reserved one and {@code template} has another name.
   */
  static boolean mayApply(IndexTemplate template, String indexName) {
    return !indexName.equals(NAME) || template.name().equals(NAME);
  }
}
