package dev.convoy.index.search.query;

import org.apache.lucene.search.FieldExistsQuery;

/** Matches the documents with a value of one field. */
public final class ExistsQuery extends DeferredQuery {
  private final String field;

  public ExistsQuery(String field) {
    super(field, _ -> _ -> new FieldExistsQuery(field));
    this.field = field;
  }

  public String getField() {
    return field;
  }
}
