package dev.convoy.index.engine.tail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.mapping.Analyzers;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.junit.jupiter.api.Test;

class AsciiTokenizerTest {
  private static final String BOUNDARY_CHARACTERS = "aZ19_.,;:'\" -";

  private final AsciiTokenizer tokenizer = new AsciiTokenizer();

  @Test
  void matchesTheStandardAnalyzer() throws IOException {
    var random = new SplittableRandom(1);
    for (int attempt = 0; attempt < 200_000; attempt++) {
      byte[] bytes = new byte[random.nextInt(attempt % 20 == 0 ? 200 : 14)];
      for (int index = 0; index < bytes.length; index++) {
        bytes[index] =
            (byte)
                (random.nextInt(5) == 0
                    ? random.nextInt(128)
                    : BOUNDARY_CHARACTERS.charAt(random.nextInt(BOUNDARY_CHARACTERS.length())));
      }
      List<String> tokens =
          IntStream.range(0, tokenizer.tokenize(bytes, 0, bytes.length))
              .mapToObj(
                  token ->
                      new String(
                          tokenizer.getBytes(),
                          tokenizer.getOffset(token),
                          tokenizer.getLength(token),
                          StandardCharsets.UTF_8))
              .toList();
      String text = new String(bytes, StandardCharsets.UTF_8);
      assertThat(tokens).as("%s", text).isEqualTo(analyzeText(text));
    }
  }

  @Test
  void rejectsNonAsciiTextAndTokensThatTheAnalyzerSplits() {
    for (String text : List.of("Zürich", "a".repeat(256))) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      assertThat(tokenizer.tokenize(bytes, 0, bytes.length)).isEqualTo(-1);
    }
  }

  private static List<String> analyzeText(String text) throws IOException {
    var tokens = new ArrayList<String>();
    try (TokenStream stream = Analyzers.getByName(Analyzers.STANDARD).tokenStream("field", text)) {
      stream.reset();
      while (stream.incrementToken()) {
        tokens.add(stream.getAttribute(CharTermAttribute.class).toString());
      }
    }
    return tokens;
  }
}
