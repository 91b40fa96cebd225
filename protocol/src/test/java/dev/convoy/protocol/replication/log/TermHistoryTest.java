package dev.convoy.protocol.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TermHistoryTest {
  private static final TermHistory HISTORY = TermHistory.EMPTY.startTerm(1, 0).startTerm(3, 10);

  @Test
  void logContainsATermOnceItsEndReachesTheStart() {
    assertThat(HISTORY.findTerm(9)).isEqualTo(1);
    assertThat(HISTORY.findTerm(10)).isEqualTo(3);
    assertThat(HISTORY.limitTo(9).findTerm(10)).isEqualTo(1);
    assertThat(HISTORY.limitTo(10)).isEqualTo(HISTORY);
  }

  @Test
  void newTermReplacesThoseThatLoggedNothing() {
    assertThat(HISTORY.startTerm(4, 10).entries())
        .containsExactly(new TermHistory.Entry(1, 0), new TermHistory.Entry(4, 10));
    assertThat(HISTORY.startTerm(4, 7).entries())
        .containsExactly(new TermHistory.Entry(1, 0), new TermHistory.Entry(4, 7));
    assertThat(HISTORY.startTerm(3, 15)).isEqualTo(HISTORY);
  }

  @Test
  void divergenceIsTheFirstPositionWithADifferentOrUnknownTerm() {
    var random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 2000; iteration++) {
      TermHistory first = addTerms(TermHistory.EMPTY, 1, random);
      TermHistory second = addTerms(first, 5, random);
      long from = random.nextLong(20);
      long to = from + random.nextLong(20);
      long expected =
          LongStream.range(from, to)
              .filter(
                  seqNo ->
                      first.findTerm(seqNo) == 0 || first.findTerm(seqNo) != second.findTerm(seqNo))
              .findFirst()
              .orElse(to);
      assertThat(first.findDivergence(second, from, to))
          .as("%s and %s from %d", first, second, from)
          .isEqualTo(expected);
    }
  }

  private static TermHistory addTerms(
      TermHistory history, long firstTerm, SplittableRandom random) {
    TermHistory result = history;
    for (long term = firstTerm; term < firstTerm + 3; term++) {
      result = result.startTerm(term, random.nextLong(1 + 5 * term));
    }
    return result;
  }
}
