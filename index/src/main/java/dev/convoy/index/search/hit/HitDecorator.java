package dev.convoy.index.search.hit;

/** Derives what the response shows beside a hit's source, under one mapping. */
public record HitDecorator(
    Highlighter highlighter, FieldFetcher fields, NamedQueries namedQueries) {
  public static final HitDecorator NONE =
      new HitDecorator(Highlighter.NONE, FieldFetcher.NONE, NamedQueries.NONE);
}
