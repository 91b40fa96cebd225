package dev.convoy.index.document;

import static dev.convoy.index.write.InMemoryShard.toJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.write.InMemoryShard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the plans with {@link ValueConverter} and Lucene's analyzer on the values' text. */
class ValuePlanTest {
  private static final List<String> FIELDS =
      List.of("keyword", "short", "text", "simple", "long", "byte", "float", "half", "date");
  private static final String MAPPING =
      toJson(
          """
          {'properties':{
            'keyword':{'type':'keyword'}, 'short':{'type':'keyword','ignore_above':6},
            'text':{'type':'text'}, 'simple':{'type':'text','analyzer':'whitespace'},
            'long':{'type':'long','ignore_malformed':true},
            'byte':{'type':'byte','ignore_malformed':true},
            'float':{'type':'double','ignore_malformed':true},
            'half':{'type':'half_float','ignore_malformed':true},
            'date':{'type':'date','ignore_malformed':true},
            'flag':{'type':'boolean'},
            'point':{'type':'geo_point','ignore_malformed':true}}}
          """);
  private static final List<String> FLAGS = List.of("true", "false", "null", "\"false\"", "\"\"");
  private static final List<String> FRAGMENTS =
      List.of(" ", " ", " ", "-", ".", "_", "'", "a", "Qx", "word", "é", "\\n", "\\u0041", "true");

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void plansYieldTheValuesOfTheText(long seed) {
    var random = new Random(seed);
    int inlineKeywordCount = 0;
    int inlineTextCount = 0;
    for (int shardIndex = 0; shardIndex < 20; shardIndex++) {
      var shard = new InMemoryShard(MAPPING);
      long firstLayout = random.nextLong();
      for (int count = 0; count < 200; count++) {
        String source = generateDocument(new Random(firstLayout + random.nextInt(25)), random);
        long seqNo = shard.appendDocument(source.getBytes(UTF_8));
        var expected = new TokenRecorder();
        shard.splitSource(seqNo).visitValues(shard.getLoggedMapping(), expected);
        var actual = new InlineRecorder();
        shard.visitValues(seqNo, actual);

        assertThat(actual.values).as(source).isEqualTo(expected.values);
        inlineKeywordCount += actual.keywordCount;
        inlineTextCount += actual.textCount;
      }
    }
    assertThat(inlineKeywordCount).isGreaterThan(500);
    assertThat(inlineTextCount).isGreaterThan(200);
  }

  /**
   * Equal {@code layout} sequences yield equal templates, whose digits come from {@code digits}.
   */
  private static String generateDocument(Random layout, Random digits) {
    var fields = new StringJoiner(",", "{", "}");
    for (String field : FIELDS) {
      fields.add("\"" + field + "\":" + generateValue(layout, digits));
    }
    return fields
        .add("\"flag\":" + FLAGS.get(layout.nextInt(FLAGS.size())))
        .add(
            "\"point\":{\"lat\":%s,\"lon\":%s}"
                .formatted(generateNumber(layout, digits, 2), generateNumber(layout, digits, 3)))
        .toString();
  }

  private static String generateValue(Random layout, Random digits) {
    return switch (layout.nextInt(10)) {
      case 0 -> generateNumber(layout, digits, 16);
      case 1 -> '"' + generateNumber(layout, digits, 16) + '"';
      case 2 -> FLAGS.get(layout.nextInt(FLAGS.size()));
      case 3 -> "\"" + Instant.ofEpochMilli(digits.nextLong(4_000_000_000_000L)) + '"';
      default -> '"' + generateText(layout, digits) + '"';
    };
  }

  private static String generateNumber(Random layout, Random digits, int maxDigitCount) {
    String integer = generateDigits("0123456789", 1 + layout.nextInt(maxDigitCount), digits);
    return (layout.nextBoolean() ? "-" : "")
        + integer.replaceFirst("^0(?=.)", "1")
        + (layout.nextBoolean()
            ? "." + generateDigits("0123456789", 1 + layout.nextInt(8), digits)
            : "");
  }

  private static String generateText(Random layout, Random digits) {
    var text = new StringJoiner(layout.nextBoolean() ? " " : "");
    for (int count = 1 + layout.nextInt(layout.nextBoolean() ? 2 : 7); count > 0; count--) {
      text.add(
          switch (layout.nextInt(6)) {
            case 0, 1 -> generateDigits("0123456789", 1 + layout.nextInt(15), digits);
            case 2 -> "1b" + generateDigits("0123456789abcdef", layout.nextInt(9), digits);
            case 3 -> "1B" + generateDigits("0123456789ABCDEF", layout.nextInt(9), digits);
            default -> FRAGMENTS.get(layout.nextInt(FRAGMENTS.size()));
          });
    }
    return text.toString();
  }

  private static String generateDigits(String alphabet, int count, Random random) {
    var digits = new StringBuilder();
    random
        .ints(count, 0, alphabet.length())
        .forEach(index -> digits.append(alphabet.charAt(index)));
    return digits.toString();
  }

  private static class TokenRecorder implements FieldVisitor {
    final List<String> values = new ArrayList<>();

    @Override
    public void visitKeyword(MappedField field, byte[] bytes, int offset, int length) {
      values.add(field.name() + "=" + new String(bytes, offset, length, UTF_8));
    }

    @Override
    public void visitText(MappedField field, byte[] bytes, int offset, int length) {
      var tokens = new ArrayList<String>();
      try (TokenStream stream =
          field.getAnalyzer().tokenStream(field.name(), new String(bytes, offset, length, UTF_8))) {
        CharTermAttribute term = stream.addAttribute(CharTermAttribute.class);
        stream.reset();
        while (stream.incrementToken()) {
          tokens.add(term.toString());
        }
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      values.add(field.name() + "=" + tokens);
    }

    @Override
    public void visitLong(MappedField field, long value) {
      values.add(field.name() + "=" + value);
    }

    @Override
    public void visitGeoPoint(MappedField field, int latitude, int longitude) {
      values.add(field.name() + "=" + latitude + "," + longitude);
    }
  }

  private static final class InlineRecorder extends TokenRecorder
      implements FieldVisitor.OfInlineTerms {
    int keywordCount;
    int textCount;

    @Override
    public void visitInlineKeyword(MappedField field, long low, long high) {
      keywordCount++;
      values.add(field.name() + "=" + decodeTerm(low, high));
    }

    @Override
    public void visitInlineTokens(MappedField field, long[] words, int tokenCount) {
      textCount++;
      var tokens = new ArrayList<String>();
      for (int token = 0; token < tokenCount; token++) {
        tokens.add(decodeTerm(words[2 * token], words[2 * token + 1]));
      }
      values.add(field.name() + "=" + tokens);
    }

    private static String decodeTerm(long low, long high) {
      byte[] bytes =
          ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN).putLong(low).putLong(high).array();
      for (int index = bytes[15]; index < 15; index++) {
        assertThat(bytes[index]).isZero();
      }
      return new String(bytes, 0, bytes[15], UTF_8);
    }
  }
}
