package dev.convoy.index.search.common;

/** The scores of the documents in the current batch of matches. */
@FunctionalInterface
public interface Scores {
  float getScore(int doc);
}
