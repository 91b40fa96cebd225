package dev.convoy.index.search.hit;

/** Derives from a hit's whole source what the response shows beside it, under one mapping. */
public record HitDecorator(Highlighter highlighter, FieldFetcher fields) {
  public static final HitDecorator NONE = new HitDecorator(Highlighter.NONE, FieldFetcher.NONE);
}
