package dev.convoy.index.document;

import static dev.convoy.index.document.DocumentValidationTest.readResource;
import static dev.convoy.index.write.InMemoryShard.toJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JsonToken;

public class RecordCodecTest {
  public static final String KEYWORD_MAPPING =
      toJson("{'dynamic_templates':[{'all':{'match':'k*','mapping':{'type':'keyword'}}}]}");
  private static final List<String> FRAGMENTS =
      List.of(
          " ",
          "-",
          "word",
          "é",
          "🚚",
          "\\n",
          "\\\\",
          "\\\"",
          "\\u00e9",
          "\\f00d1",
          "007",
          "\u007f",
          "0000-01-01 00:00:00",
          "9999-12-31T23:59:59",
          "2027-02-30T00:00:00");

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void randomDocumentsRoundTripAcrossRestartsAndAFullDictionary(long seed) {
    var random = new Random(seed);
    var shard = new InMemoryShard(KEYWORD_MAPPING);
    var sources = new ArrayList<byte[]>();
    for (int count = 0; count < 4000; count++) {
      boolean repeat = count > 0 && random.nextInt(3) == 0;
      byte[] source =
          repeat ? sources.get(random.nextInt(count)) : generateObject(random, 0).getBytes(UTF_8);
      sources.add(source);
      shard.appendDocument(source);
      if (random.nextInt(500) == 0) {
        shard.restart(1);
      }
    }

    for (int seqNo = 0; seqNo < sources.size(); seqNo++) {
      assertThat(shard.readSource(seqNo)).isEqualTo(sources.get(seqNo));
      assertThat(shard.readValues(seqNo)).isEqualTo(listValuesWithJackson(sources.get(seqNo)));
    }
    assertThat(shard.measureDecoderState()).isLessThan(512 << 10);
  }

  @Test
  void knownLayoutsAcceptExactlyWhatTheFullParserAccepts() throws IOException {
    String mapping = readResource("mapping.json");
    List<String> originals =
        readResource("accepted.csv")
            .lines()
            .skip(1)
            .map(line -> line.substring(0, line.indexOf(" |")))
            .toList();
    var random = new Random(4);
    String alphabet = "0159-+.eEtfnu\"\\{}[],: \n\0éZ";
    for (String original : originals) {
      var warmShard = createStrictShard(mapping);
      warmShard.appendDocument(original.getBytes(UTF_8));
      for (int mutation = 0; mutation < 250; mutation++) {
        int offset = random.nextInt(original.length());
        String inserted =
            random.nextInt(4) == 0 ? "" : "" + alphabet.charAt(random.nextInt(alphabet.length()));
        String source =
            new StringBuilder(original)
                .replace(offset, offset + random.nextInt(2), inserted)
                .toString();

        assertThat(describeWrite(warmShard, source))
            .as(source)
            .isEqualTo(describeWrite(createStrictShard(mapping), source));
      }
    }
  }

  @Test
  void dictionaryStaysBoundedWhenEveryKeyIsNew() {
    var random = new Random(5);
    var shard = new InMemoryShard(toJson("{'dynamic':false}"));
    for (int count = 0; count < 10_000; count++) {
      byte[] source =
          toJson(
                  "{'a%d':1,'b%d':'%s'}"
                      .formatted(
                          random.nextLong(),
                          random.nextLong(),
                          Long.toString(random.nextLong(), 36)))
              .getBytes(UTF_8);
      assertThat(shard.readSource(shard.appendDocument(source))).isEqualTo(source);
    }
    assertThat(shard.measureDecoderState()).isLessThan(512 << 10);
  }

  @Test
  void regularEventCostsLittleMoreThanItsRandomBits() {
    var random = new Random(6);
    var shard = new InMemoryShard(toJson("{'properties':{'time':{'type':'date'}}}"));
    long byteCount = 0;
    for (int count = 0; count < 1000; count++) {
      String source =
          "{'time':%d,'trace':'%s','host':'web-%03d','ok':%b}"
              .formatted(
                  1_799_020_800_000L + count * 100L,
                  new UUID(random.nextLong(), random.nextLong()),
                  random.nextInt(1000),
                  random.nextBoolean());
      byteCount += shard.measureOperation(shard.appendDocument(toJson(source).getBytes(UTF_8)));
    }
    // The trace, host and flag hold 139 random bits.
    assertThat(byteCount / 1000.0).isBetween(17.4, 24.0);
  }

  @Test
  void parsesDecimalsLikeTheJdk() {
    var random = new Random(7);
    var shard =
        new InMemoryShard(toJson("{'properties':{'d':{'type':'double'},'n':{'type':'long'}}}"));
    for (int count = 0; count < 20_000; count++) {
      String text =
          (random.nextLong() >> random.nextInt(20, 64))
              + "."
              + (random.nextLong() >>> random.nextInt(20, 64));
      assertThat(NumberParser.parseDouble(text.getBytes(UTF_8), 0, text.length()))
          .isEqualTo(Double.parseDouble(text));
      long seqNo =
          shard.appendDocument(toJson("{'d':%s,'n':%s}".formatted(text, text)).getBytes(UTF_8));
      assertThat(shard.readValues(seqNo))
          .containsExactly(
              "d=" + Double.parseDouble(text), "n=" + new BigDecimal(text).longValue());
    }
  }

  @Test
  void parsesTimestampsLikeTheJdk() {
    var random = new Random(8);
    var shard = new InMemoryShard(toJson("{'properties':{'t':{'type':'date'}}}"));
    for (int count = 0; count < 5000; count++) {
      long nanos = random.nextInt(1000) * (long) Math.pow(1000, random.nextInt(-1, 3));
      Instant time = Instant.ofEpochSecond(random.nextLong(-(1L << 35), 1L << 37), nanos);
      var zone = ZoneOffset.ofTotalSeconds(random.nextInt(2) * 900 * random.nextInt(-72, 73));
      long seqNo =
          shard.appendDocument(toJson("{'t':'" + time.atOffset(zone) + "'}").getBytes(UTF_8));
      assertThat(shard.readValues(seqNo)).containsExactly("t=" + time.toEpochMilli());
    }
  }

  private static InMemoryShard createStrictShard(String mapping) {
    return new InMemoryShard("{\"dynamic\":\"strict\"," + mapping.substring(1));
  }

  private static String describeWrite(InMemoryShard shard, String source) {
    try {
      long seqNo = shard.appendDocument(source.getBytes(UTF_8));
      assertThat(shard.readSource(seqNo)).isEqualTo(source.getBytes(UTF_8));
      return shard.readValues(seqNo).toString();
    } catch (ConvoyException e) {
      return e.getReason();
    }
  }

  private static List<String> listValuesWithJackson(byte[] source) {
    var values = new ArrayList<String>();
    try (var parser = Json.MAPPER.createParser(source)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token.isScalarValue() && token != JsonToken.VALUE_NULL) {
          String pointer = parser.streamReadContext().pathAsPointer().toString();
          values.add(
              pointer.replaceAll("/\\d+", "").substring(1).replace('/', '.')
                  + "="
                  + parser.getString());
        }
      }
    }
    return values;
  }

  public static String generateObject(Random random, int depth) {
    var object = new StringJoiner(random.nextInt(9) == 0 ? " ,\n" : ",", "{", "}");
    for (int index = 0; index < 8; index++) {
      if (random.nextBoolean()) {
        object.add("\"k" + index + "\":" + generateValue(random));
      } else if (depth < 2 && index % 3 == 0 && random.nextInt(3) == 0) {
        object.add("\"o" + index + "\":" + generateObject(random, depth + 1));
      }
    }
    return object.toString();
  }

  private static String generateValue(Random random) {
    return switch (random.nextInt(9)) {
      case 0 -> "null";
      case 1 -> Boolean.toString(random.nextBoolean());
      case 2 -> Long.toString(random.nextLong() >> random.nextInt(64));
      case 3 -> Double.toString(random.nextGaussian() * Math.pow(10, random.nextInt(-9, 9)));
      case 4 ->
          Stream.generate(() -> generateValue(random))
              .limit(random.nextInt(5))
              .collect(Collectors.joining(",", "[", "]"));
      default ->
          Stream.generate(() -> generateFragment(random))
              .limit(random.nextInt(random.nextInt(100) == 0 ? 600 : 5))
              .collect(Collectors.joining("", "\"", "\""));
    };
  }

  private static String generateFragment(Random random) {
    return switch (random.nextInt(8)) {
      case 0 -> Long.toString(random.nextLong() >>> random.nextInt(64), 10);
      case 1 -> (random.nextBoolean() ? "%x" : "%X").formatted(random.nextLong());
      case 2 -> new UUID(random.nextLong(), random.nextLong()).toString();
      case 3 -> Instant.ofEpochMilli(random.nextLong(1L << 42)).toString();
      default -> FRAGMENTS.get(random.nextInt(FRAGMENTS.size()));
    };
  }
}
