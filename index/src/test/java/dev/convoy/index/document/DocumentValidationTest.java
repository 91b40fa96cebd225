package dev.convoy.index.document;

import static dev.convoy.index.write.InMemoryShard.toJson;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

public class DocumentValidationTest {
  private static final String PARSING_ERROR = "mapper_parsing_exception";

  private InMemoryShard shard;

  public static String readResource(String name) throws IOException {
    try (var input = DocumentValidationTest.class.getResourceAsStream("/document/" + name)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  @BeforeEach
  void createShard() throws IOException {
    shard = new InMemoryShard(readResource("mapping.json"));
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/document/accepted.csv", delimiter = '|', quoteCharacter = '`')
  void indexesValuesAndKeepsTheSource(String source, String expectedValues) {
    // The second write takes the path for known layouts.
    for (int attempt = 0; attempt < 2; attempt++) {
      long seqNo = shard.appendDocument(source.getBytes(UTF_8));
      assertThat(String.join(";", shard.readValues(seqNo)))
          .isEqualTo(Objects.toString(expectedValues, ""));
      assertThat(shard.readSource(seqNo)).asString(UTF_8).isEqualTo(source);
    }
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/document/rejected.csv", delimiter = '|', quoteCharacter = '`')
  void rejectsInvalidSource(String source, String errorType, String reason) {
    assertRejected(source.getBytes(UTF_8), errorType, reason);
  }

  @Test
  void acceptsWhitespace() {
    String source = " {\r\n\t'long' : 1 ,\r\n 'keyword' : 'x' }\r\n";
    long seqNo = appendDocument(source);

    assertThat(shard.readValues(seqNo)).containsExactly("long=1", "keyword=x");
    assertThat(shard.readSource(seqNo)).asString(UTF_8).isEqualTo(toJson(source));
  }

  @Test
  void rejectsOtherEncodings() {
    assertRejected("{\"keyword\":\"é\"}".getBytes(ISO_8859_1), PARSING_ERROR, "UTF-8");
    assertRejected("{\"keyword\":\"e\"}".getBytes(UTF_16LE), PARSING_ERROR, "UTF-8");
  }

  @Test
  void rejectsImmenseTermsButNotLongText() {
    String value = "x".repeat(32_767);
    assertRejected("{'keyword':'" + value + "'}", "illegal_argument_exception", "immense term");
    assertThat(shard.readValues(appendDocument("{'note':'" + value + "'}")))
        .containsExactly("note=" + value);
  }

  @Test
  void rejectsHugeExponentWithoutExpandingIt() {
    assertRejected("{'long':'1e999999999'}", PARSING_ERROR, "out of range");
    assertThat(shard.readValues(appendDocument("{'long':1e-999999999}"))).containsExactly("long=0");
  }

  @Test
  void enforcesFieldAndDepthLimits() {
    assertRejected(
        "{'a':".repeat(21) + "1" + "}".repeat(21), "illegal_argument_exception", "depth [20]");
    assertRejected("{'disabled':" + "[".repeat(5000), PARSING_ERROR, "nesting depth");
    shard =
        new InMemoryShard(
            IndexInfo.newBuilder().putSettings("index.mapping.total_fields.limit", "2"));
    appendDocument("{'a':1}");
    assertRejected("{'b':'text with a multi-field'}", "illegal_argument_exception", "fields [2]");
  }

  @Test
  void dataStreamNeedsExactlyOneTimestamp() {
    String mapping = toJson("{'properties':{'@timestamp':{'type':'date'}}}");
    shard = new InMemoryShard(IndexInfo.newBuilder().setStream("events").setMappingJson(mapping));

    assertThat(shard.readValues(appendDocument("{'@timestamp':5}")))
        .containsExactly("@timestamp=5");
    assertRejected("{'other':1}", PARSING_ERROR, "single-valued timestamp");
    assertRejected("{'@timestamp':null}", PARSING_ERROR, "single-valued timestamp");
    assertRejected("{'@timestamp':[5,6]}", PARSING_ERROR, "single-valued timestamp");
  }

  @Test
  void knownEdgesDoNotAdmitAnInvalidLayout() {
    appendDocument("{'long':1,'byte':2}");
    appendDocument("{'byte':1,'long':2}");

    assertRejected("{'long':1,'byte':2,'long':3}", PARSING_ERROR, "Duplicate");
  }

  @Test
  void infersDynamicFields() {
    shard = new InMemoryShard("");
    appendDocument(
        "{'s':'x','n':'12','i':1,'f':1.5,'b':true,'d':'2027-01-04','e':'2027/01/04','z':null,'o.p':[null,{'q':1}]}");

    assertThat(shard.getMapping().listFields())
        .map(field -> field.name() + ":" + field.type().getJsonName())
        .containsExactly(
            "b:boolean",
            "d:date",
            "e:date",
            "f:float",
            "i:long",
            "n:text",
            "n.keyword:keyword",
            "o.p.q:long",
            "s:text",
            "s.keyword:keyword");
  }

  @Test
  void appliesDynamicTemplates() {
    shard =
        new InMemoryShard(
            toJson(
                "{'dynamic_templates':[{'points':{'path_match':'*.position','mapping':{'type':'geo_point'}}},"
                    + "{'strings':{'match_mapping_type':'string','mapping':{'type':'keyword'}}}]}"));

    assertThat(shard.readValues(appendDocument("{'a':{'position':[1,2],'name':'x'}}")))
        .containsExactly("a.position=2.000/1.000", "a.name=x");
  }

  @Test
  void mappingChangeDoesNotAffectEarlierOperations() {
    String source = "{'limited':'abcd','static':{'added':1}}";
    long before = appendDocument(source);
    shard.putMapping(
        toJson(
            "{'properties':{'static.added':{'type':'long'},"
                + "'limited':{'type':'keyword','ignore_above':9,'fields':{'words':{'type':'text'}}}}}"));
    long after = appendDocument(source);
    shard.restart(1);

    assertThat(shard.readValues(before)).isEmpty();
    assertThat(shard.readValues(after))
        .containsExactly("limited=abcd", "limited.words=abcd", "static.added=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'lat':2,'lon':1.5}", "[1.5,2]", "'2,1.5'", "'point(1.5 2)'"})
  void parsesQueryPoints(String json) {
    assertThat(GeoPoint.parse(Json.MAPPER.readTree(toJson(json)))).isEqualTo(new GeoPoint(2, 1.5));
  }

  private long appendDocument(String singleQuoted) {
    return shard.appendDocument(toJson(singleQuoted).getBytes(UTF_8));
  }

  private void assertRejected(String singleQuoted, String errorType, String reason) {
    assertRejected(toJson(singleQuoted).getBytes(UTF_8), errorType, reason);
  }

  private void assertRejected(byte[] source, String errorType, String reason) {
    assertThatExceptionOfType(ConvoyException.class)
        .isThrownBy(() -> shard.appendDocument(source))
        .withMessageContaining(reason)
        .returns(errorType, ConvoyException::getType)
        .returns(400, ConvoyException::getStatus);
  }
}
