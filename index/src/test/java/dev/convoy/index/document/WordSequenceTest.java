package dev.convoy.index.document;

import static dev.convoy.index.write.InMemoryShard.toJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.mapping.Analyzers;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WordSequenceTest {
  private static final String MAPPING = toJson("{'properties':{'text':{'type':'text'}}}");

  /** JSON text, with the characters whose word boundaries depend on their neighbours. */
  private static final List<String> FRAGMENTS =
      List.of(
          ("a|Zebra|n|7|_|.|'|,|#|é|港|カ|א|ก|\u0e31|\u0301|\u200d|\ufe0f|\u20e3|\u3000|🚚|🇳|🏽"
                  + "| | | | | |\\n|\\r|\\t|\\f|\\\\|\\\"|\\u0020|\\u0000|\\ud83d\\ude9a")
              .split("\\|", -1));

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void wordsKeepTheSourceAndTheTokensAcrossRestarts(long seed) throws IOException {
    var random = new Random(seed);
    var shard = new InMemoryShard(MAPPING);
    var sources = new ArrayList<byte[]>();
    for (int count = 0; count < 3000; count++) {
      Supplier<String> fragments =
          () ->
              FRAGMENTS
                  .get(random.nextInt(FRAGMENTS.size()))
                  .repeat(random.nextInt(300) == 0 ? random.nextInt(300) : 1);
      sources.add(createSource(fragments, random.nextInt(10, 120), ""));
      shard.appendDocument(sources.getLast());
      if (random.nextInt(400) == 0) {
        shard.restart(1);
      }
    }

    int wordSequenceCount = 0;
    for (int seqNo = 0; seqNo < sources.size(); seqNo++) {
      String text = Json.MAPPER.readTree(sources.get(seqNo)).get("text").asString();
      assertThat(shard.readSource(seqNo)).isEqualTo(sources.get(seqNo));
      assertThat(shard.readValues(seqNo)).containsExactly("text=" + text);
      List<String> words = shard.readWords(seqNo);
      if (!words.isEmpty()) {
        wordSequenceCount++;
        assertThat(analyzeTexts(words)).as(text).isEqualTo(analyzeTexts(List.of(text)));
      }
    }
    assertThat(wordSequenceCount).isGreaterThan(2000);
  }

  @Test
  void textFromAVocabularyCostsLittleMoreThanItsRandomBits() {
    var random = new Random(3);
    var shard = new InMemoryShard(MAPPING);
    Supplier<String> words = () -> createWord(new Random(random.nextInt(1024)));

    // 200 words of 10 bits are 250 bytes.
    assertThat(measureLastOperation(shard, () -> createSource(words, 200, " ")))
        .isBetween(250, 340);
  }

  @Test
  void textThatRepeatsOnlyItselfFallsBackToZstd() {
    var random = new Random(4);
    var shard = new InMemoryShard(MAPPING);
    Supplier<byte[]> sources =
        () -> {
          String phrase = createWord(random) + " " + createWord(random);
          return createSource(() -> phrase, 100, " ");
        };

    assertThat(measureLastOperation(shard, sources)).isLessThan(80);
  }

  @Test
  void fullVocabularyStaysBoundedAndKeepsTheSources() {
    var random = new Random(5);
    var shard = new InMemoryShard(MAPPING);
    for (int count = 0; count < 500; count++) {
      byte[] source = createSource(() -> (createWord(random) + " ").repeat(2), 300, "");
      assertThat(shard.readSource(shard.appendDocument(source))).isEqualTo(source);
      // A new encoder learns again, whatever the previous one measured.
      if (count % 50 == 0) {
        shard.restart(1);
      }
    }
    assertThat(shard.measureDecoderState()).isBetween(384 << 10, 512 << 10);
  }

  private static int measureLastOperation(InMemoryShard shard, Supplier<byte[]> sources) {
    for (int count = 0; count < 1000; count++) {
      shard.appendDocument(sources.get());
    }
    return shard.measureOperation(999);
  }

  private static byte[] createSource(Supplier<String> parts, int count, String separator) {
    return Stream.generate(parts)
        .limit(count)
        .collect(Collectors.joining(separator, "{\"text\":\"", "\"}"))
        .getBytes(UTF_8);
  }

  private static String createWord(Random random) {
    return new String(random.ints(8, 'g', 'z').toArray(), 0, 8);
  }

  private static List<String> analyzeTexts(List<String> texts) throws IOException {
    var tokens = new ArrayList<String>();
    for (String text : texts) {
      try (TokenStream stream = Analyzers.getByName(Analyzers.STANDARD).tokenStream("text", text)) {
        PositionIncrementAttribute increment =
            stream.addAttribute(PositionIncrementAttribute.class);
        stream.reset();
        while (stream.incrementToken()) {
          assertThat(increment.getPositionIncrement()).isOne();
          tokens.add(stream.getAttribute(CharTermAttribute.class).toString());
        }
        stream.end();
        assertThat(increment.getPositionIncrement()).isZero();
      }
    }
    return tokens;
  }
}
