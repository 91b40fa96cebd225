package dev.convoy.index.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostingBufferTest {
  private record Posting(TermKey key, int ordinal, int count) {}

  /** With few key bits, many postings share a key or a long prefix. */
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 20, 63})
  void sortsStablyByKeyEachTimeItIsFilled(int keyBitCount) throws IOException {
    var random = new Random(keyBitCount);
    var buffer = new PostingBuffer(30_000);
    for (int size : List.of(0, 1, 25, 30_000, 700)) {
      List<Posting> expected = new ArrayList<>();
      for (int ordinal = 0; ordinal < size; ordinal++) {
        var key = new TermKey(random.nextLong() >>> -keyBitCount, random.nextInt(2));
        expected.add(new Posting(key, ordinal, random.nextInt(Integer.MAX_VALUE)));
        buffer.addPosting(key, ordinal, expected.getLast().count);
      }
      expected.sort(Comparator.comparingLong(posting -> posting.key.high()));

      assertThat(readPostings(buffer.drainSorted())).isEqualTo(expected);
    }
  }

  @Test
  void keyIsThatOfStoredRuns() {
    assertThat(ShardTerms.computeKey("shipment_id", "FF0000000001"))
        .isEqualTo(new TermKey(0x27BB25181E1793C4L, 0xD4C30CF9C6237182L));
  }

  private static List<Posting> readPostings(TermCursor cursor) throws IOException {
    List<Posting> result = new ArrayList<>();
    while (cursor.next()) {
      var postings = new Postings();
      cursor.readPostings(IntUnaryOperator.identity(), postings);
      for (int index = 0; index < postings.size(); index++) {
        result.add(
            new Posting(cursor.getKey(), postings.getOrdinal(index), postings.getCount(index)));
      }
    }
    return result;
  }
}
