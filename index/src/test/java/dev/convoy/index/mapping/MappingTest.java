package dev.convoy.index.mapping;

import static dev.convoy.index.write.InMemoryShard.toJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.ClusterInfo;
import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MappingTest {
  private static final Mapping BASE =
      parseProperties("'m':{'type':'keyword'},'o.d':{'type':'date'}");

  @Test
  void canonicalJsonSortsFieldsAndExpandsDottedNames() {
    Mapping mapping =
        parseProperties(
            "'z':{},'a.c':{'type':'long','index':'false'},'a':{'type':'object','properties':{'b':{'type':'text'}}}");

    assertThat(mapping.toJson())
        .isEqualTo(
            toJson(
                "{'properties':{'a':{'properties':{'b':{'type':'text'},'c':{'type':'long','index':false}}},'z':{'type':'object'}}}"));
    assertThat(Mapping.parse(mapping.toJson()).toJson()).isEqualTo(mapping.toJson());
  }

  @Test
  void mergeKeepsOrdinalsAndUpdatesMutableParameters() {
    Mapping update = parseProperties("'a':{'type':'long'},'m':{'type':'keyword','ignore_above':5}");

    assertThat(BASE.merge(update).listFieldNames()).containsExactly("m", "o.d", "a");
    assertThat(BASE.merge(update).findField("m").ignoreAbove()).isEqualTo(5);
    assertThat(BASE.mergeDynamic(update).findField("m")).isEqualTo(BASE.findField("m"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      'm':{'type':'long'} | [m] cannot be changed from type [keyword] to [long]
      'm.x':{'type':'long'} | [m] cannot be changed from type [keyword] to [object]
      'o':{'type':'text'} | [o] cannot be changed from type [object] to [text]
      'o':{'enabled':false} | parameter [enabled]
      'm':{'type':'keyword','index':false} | parameter [index]
      'o.d':{'type':'date','format':'yyyy'} | parameter [format]
      """)
  void conflictFailsOnlyAnExplicitMerge(String properties, String reason) {
    Mapping update = parseProperties(properties);

    assertThatExceptionOfType(ConvoyException.class)
        .isThrownBy(() -> BASE.merge(update))
        .withMessageContaining(reason);
    assertThat(BASE.mergeDynamic(update)).isSameAs(BASE);
    assertThat(BASE.mergeLenient(update)).isSameAs(BASE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'properties':{'a.b':{'type':'nested'}}}",
        "{'properties':{'a':{'type':'text','fields':{'b':{'type':'wildcard'}}}}}",
        "{'properties':{'a':{'type':'long','synthetic_source_keep':'none'}}}",
        "{'dynamic_templates':[{'t':{'mapping':{'type':'match_only_text'}}}]}"
      })
  void typesOfExportedTemplatesWaitForTheUpgrade(String json) {
    Mapping mapping = Mapping.parse(toJson(json));
    assertThatExceptionOfType(ConvoyException.class)
        .isThrownBy(
            () -> mapping.checkFeatureLevel(ClusterInfo.newBuilder().setFeatureLevel(3).build()))
        .withMessageContaining("until every node has been upgraded");
    mapping.checkFeatureLevel(ClusterInfo.newBuilder().setFeatureLevel(4).build());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'properties':{'a':{'type':'nested','include_in_parent':true}}} | include_in_parent
      {'properties':{'a':{'type':'keyword','copy_to':'b'}}} | copy_to
      {'properties':{'a':{'type':'keyword','ignore_above':-1}}} | ignore_above
      {'properties':{'a':{'type':'text','analyzer':'klingon'}}} | klingon
      {'properties':{'a':{'type':'date','format':'bogus'}}} | bogus
      {'properties':{'a':'keyword'}} | [a]
      {'properties':{'_seq_no':{'type':'long'}}} | _seq_no
      {'_source':{'enabled':false}} | _source
      {'dynamic':'runtime'} | runtime
      {'dynamic_templates':[{'t':{'mapping':{'type':'ip_range'}}}]} | ip_range
      {'properties': | Failed to parse
      """)
  void errorNamesTheUnsupportedInput(String json, String reason) {
    assertThatExceptionOfType(ConvoyException.class)
        .isThrownBy(() -> Mapping.parse(toJson(json)))
        .withMessageContaining(reason)
        .returns(400, ConvoyException::getStatus);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      strict_date_optional_time, 2027-03, UTC, false, 2027-03-01T00:00:00Z
      strict_date_optional_time, 2027-03-02, Europe/Oslo, true, 2027-03-02T22:59:59.999Z
      strict_date_optional_time, 2027-03-02T10:15Z, Europe/Oslo, true, 2027-03-02T10:15:59.999Z
      date_optional_time, 2027-3-2T4:05, UTC, false, 2027-03-02T04:05:00Z
      yyyy-MM, 2027-03, UTC, false, 2027-03-01T00:00:00Z
      MM/dd/yyyy hh:mm a, 03/02/2027 04:05 PM, UTC, false, 2027-03-02T16:05:00Z
      basic_date, 20270302, UTC, false, 2027-03-02T00:00:00Z
      epoch_second, 1.5, Europe/Oslo, false, 1970-01-01T00:00:01.500Z
      """)
  void parsesDates(String format, String text, ZoneId zone, boolean roundUp, Instant expected) {
    assertThat(DateFormat.of(format).parseMillis(text, zone, roundUp))
        .isEqualTo(expected.toEpochMilli());
  }

  @Test
  void formatsDatesWithTheFirstAlternative() {
    assertThat(DateFormat.DEFAULT.formatMillis(0)).isEqualTo("1970-01-01T00:00:00.000Z");
    assertThat(DateFormat.DEFAULT.formatMillis(0, ZoneId.of("+01:00")))
        .isEqualTo("1970-01-01T01:00:00.000+01:00");
    assertThat(DateFormat.of("epoch_second||date").formatMillis(20_000)).isEqualTo("20");
  }

  private static Mapping parseProperties(String properties) {
    return Mapping.parse(toJson("{'properties':{" + properties + "}}"));
  }
}
