package dev.convoy.index.search.hit;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.search.uhighlight.Passage;
import org.apache.lucene.search.uhighlight.PassageFormatter;

/** Formats passages as a {@code String[]} of fragments, and splits those of very long sentences. */
final class FragmentFormatter extends PassageFormatter {
  /** A passage stays whole if it exceeds the fragment size by at most this many characters. */
  private static final int MAX_EXCESS_LENGTH = 500;

  private final PassageFormatter formatter;
  private final int fragmentSize;

  /** With a {@code fragmentSize} of 0, every passage stays whole. */
  FragmentFormatter(PassageFormatter formatter, int fragmentSize) {
    this.formatter = formatter;
    this.fragmentSize = fragmentSize;
  }

  @Override
  public Object format(Passage[] passages, String content) {
    return Stream.of(passages)
        .flatMap(
            passage ->
                fragmentSize > 0 && passage.getLength() > fragmentSize + MAX_EXCESS_LENGTH
                    ? splitPassage(passage, content).stream()
                    : Stream.of(passage))
        .map(passage -> formatter.format(new Passage[] {passage}, content).toString().strip())
        .toArray(String[]::new);
  }

  /** Returns disjoint parts of about {@link #fragmentSize} that hold all matches, each whole. */
  private List<Passage> splitPassage(Passage passage, String content) {
    List<Passage> parts = new ArrayList<>();
    int[] starts = passage.getMatchStarts();
    int[] ends = passage.getMatchEnds();
    int previousEnd = passage.getStartOffset();
    for (int match = 0; match < passage.getNumMatches(); ) {
      int start = Math.max(previousEnd, starts[match] - fragmentSize / 2);
      int end = Math.min(passage.getEndOffset(), start + fragmentSize);
      var part = new Passage();
      part.setStartOffset(findWordBoundary(content, start, starts[match]));
      part.setEndOffset(passage.getEndOffset());
      int matchEnd = 0;
      do {
        part.addMatch(starts[match], ends[match], passage.getMatchTerms()[match], 1);
        matchEnd = Math.max(matchEnd, ends[match]);
        match++;
      } while (match < passage.getNumMatches() && starts[match] < Math.max(end, matchEnd));
      previousEnd = findWordBoundary(content, Math.max(end, matchEnd), matchEnd);
      part.setEndOffset(previousEnd);
      parts.add(part);
    }
    return parts;
  }

  /** Returns the first offset from {@code from} toward {@code limit} that is not inside a word. */
  private static int findWordBoundary(String content, int from, int limit) {
    int offset = from;
    while (offset != limit
        && offset > 0
        && offset < content.length()
        && !Character.isWhitespace(content.charAt(offset - 1))
        && !Character.isWhitespace(content.charAt(offset))) {
      offset += Integer.signum(limit - from);
    }
    return offset;
  }
}
