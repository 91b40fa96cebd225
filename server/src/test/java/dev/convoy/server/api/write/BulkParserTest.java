package dev.convoy.server.api.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.server.Mutations;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class BulkParserTest {
  private static final String BULK =
      """
      {"create":{"_index":"a"}}
      {"n":1}
      {"delete":{"_id":"7"}}
      { "index" : { "_id" : "k", "_index" : "b" } }
      {"n":2}
      {"update":{"_id":"\\u00e9","if_seq_no":"3","if_primary_term":1,"routing":null}}
      {"doc":{}}
      """;
  private static final List<String> EXPECTED =
      List.of(
          "CREATE a null {\"n\":1}",
          "DELETE default 7 ",
          "INDEX b k {\"n\":2}",
          "UPDATE default é {\"doc\":{}}");

  static Stream<String> listEquivalentBodies() {
    return Stream.of(
        BULK,
        BULK.replace("\n", "\r\n"),
        "\uFEFF" + BULK,
        "\n" + BULK.replace("\n", "\n \r\n"),
        BULK.strip(),
        BULK.replace("\"7\"", "7"));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentBodies")
  void parsesEverySpellingAlike(String body) {
    assertThat(describeItems(body)).isEqualTo(EXPECTED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"create":{"_index":"a"}~{"n":0}           | line [8]
          {"crate":{}}~{"n":0}                       | expected one of [create, delete, index, update]
          not json~  more~}                          | line [8]
          {"delete":{"_id":"1"}                      | line [8]
          {"create":{},"index":{}}~{}                | line [8]
          {"create":[]}~{}                           | with an object as value
          {"create":{}} {"create":{}}~{}             | line [8]
          {"create":{"_id":"1","_id":"2"}}~{}        | Duplicate
          {"create":{"routing":"r"}}~{}              | [routing]
          {"create":{"_id":{}}}~{}                   | [_id] must be a simple value
          {"create":{"_id":""}}~{}                   | must not be empty
          {"create":{"_id":"\\ud800"}}~{}            | not valid Unicode
          {"index":{"_id":"1","if_seq_no":1}}~{}     | must be set together
          {"index":{"_id":"1","if_seq_no":-1}}~{}    | [if_seq_no]
          {"delete":{}}                              | id is missing
          {"create":{}}~                             | no source line
          {"create":{"x":1}}~{"delete":{"_id":"1"}}  | [x]
          {"indx":{}}~{"index":5,"serial":1}         | line [8]
          {"indx":{}}~{"update":{"reason":"r"}}      | line [8]
          {"index":{}}{"k":"a"}                      | end each line with a line feed
          {"index":5,"serial":1}                     | line [8]
          """)
  void failsOnlyTheMalformedItem(String lines, String expectedReason) {
    List<String> items = describeItems(BULK + lines.replace('~', '\n') + "\n" + BULK);
    assertThat(items).hasSize(9);
    assertThat(items.subList(0, 4)).isEqualTo(EXPECTED).isEqualTo(items.subList(5, 9));
    assertThat(items.get(4)).startsWith("400").contains(expectedReason);
  }

  @Test
  void treatsADocumentThatLooksLikeAnActionAsASource() {
    assertThat(describeItems("{\"create\":{}}\n{\"delete\":{\"_id\":\"1\"}}\n"))
        .containsExactly("CREATE default null {\"delete\":{\"_id\":\"1\"}}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'indx':{}}~{'delete':{'_id':'kept'}}",
        "{index:{}}~~{'delete':{'_id':'kept'}}",
        "{'index':{}}~~{'delete':{'_id':'kept'}}",
        "{'index':{}}~~{'index':{'_id':'u','x':1}}~{'delete':{'_id':'kept'}}",
        "{'indx':{}}~{'index':{'_id':'kept'}}",
        "{'indx':{}}~{'index':{'_id':'kept'}}~{'indx':{}}~{}",
        "{'indx':{}}~{'index':{}}~{'delete':{'_id':'kept'}}"
      })
  void runsNoLineThatMayBeTheSourceOfAFailedItem(String lines) {
    List<String> items = describeItems(expandLines(lines) + BULK);
    int failedCount = items.size() - EXPECTED.size();
    assertThat(items.subList(0, failedCount)).allMatch(item -> item.startsWith("400"));
    assertThat(items.get(1)).contains("ambiguous", "line [1]");
    assertThat(items.subList(failedCount, items.size())).isEqualTo(EXPECTED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'indx':{}}~{'n':1}",
        "{index:{}}~{'doc':{}}",
        "{'delte':{'_id':'1'}}",
        "{'delete':{"
      })
  void givesEachOfSeveralMalformedItemsAResult(String lines) {
    List<String> items = describeItems(expandLines(lines).repeat(3) + BULK);
    assertThat(items).hasSize(7).endsWith(EXPECTED.toArray(String[]::new));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'index':{}}~{'n':1}{'index':{}}~{'delete':{'_id':'kept'}}",
        "{'index':{}}~{'n':1} { 'create' : {'_id':'{'} }~{'index':{'_id':'kept'}}",
        "{'index':{}}~{'n':'cut{'index':{}}~{'delete':{'_id':'kept'}}",
        "{'indx':{}}~{'n':1}{'index':{}}~{'delete':{'_id':'kept'}}",
        "{'delete':{'_id':'1'}}{'index':{}}~{'delete':{'_id':'kept'}}",
        "{'index':{}}~{'n':1}{'index':{}}~{'n':2}",
        "{'index':{}}~{'n':1}{'delete':{'_id':'1'}}"
      })
  void failsAnActionThatLacksItsLineFeedAndRunsNoSourceOfIt(String lines) {
    List<String> items = describeItems(expandLines(lines + "~{'delete':{'_id':'valid'}}") + BULK);

    assertThat(items.get(1)).startsWith("400");
    assertThat(items.get(2)).isEqualTo("DELETE default valid ");
    assertThat(items.subList(3, items.size())).isEqualTo(EXPECTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'a':{'index':{}}}", "{'index':{}}", "{'n':1}{'n':{}}", "{'n':"})
  void runsADeleteAfterASourceWithoutAnAppendedAction(String source) {
    assertThat(describeItems(expandLines("{'index':{}}~" + source + "~{'delete':{'_id':'1'}}")))
        .hasSize(2)
        .endsWith("DELETE default 1 ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'index':{'_id':'a'}~~{'index':{'_id':'b'}~{'delete':{'_id':'kept'}}",
        "{'index':{}~{'index':{'_id':'7','status':201}}~{'index':{}~{'delete':{'_id':'kept'}}",
        "{'delte':{'_id':'a'}}~{'indx':{}}~{'delete':{'_id':'kept'}}",
        "{'index':{}~{'index':{'_id':'kept'}}~{'indx':{}}~{'n':1}"
      })
  void runsNoSourceAfterTwoMalformedLines(String lines) {
    List<String> items = describeItems(expandLines(lines) + BULK);

    assertThat(items).endsWith(EXPECTED.toArray(String[]::new));
    assertThat(items.subList(0, items.size() - EXPECTED.size()))
        .allMatch(item -> item.startsWith("400"));
  }

  @Test
  void runsADeleteAfterTheSourceOfAMalformedItem() {
    assertThat(describeItems(expandLines("{'indx':{}}~{}~{'delete':{'_id':'1'}}")))
        .hasSize(2)
        .endsWith("DELETE default 1 ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"7.10", "1799020800.123456701", "12e3", "-0", "1e999"})
  void keepsANumericIdAndTargetAsWritten(String number) {
    assertThat(describeItems("{\"delete\":{\"_index\":%s,\"_id\":%s}}".formatted(number, number)))
        .containsExactly("DELETE %s %s ".formatted(number, number));
  }

  @Test
  void refusesAnEmptyBodyAndTooManyItems() {
    assertThatThrownBy(() -> describeItems("\r\n\n")).hasMessage("request body is required");
    assertThatThrownBy(() -> BulkParser.parse(BULK.getBytes(UTF_8), "", 3))
        .hasMessageContaining("limit of 3 items");
  }

  @Test
  void keepsTheItemsAroundRandomDamage() {
    var random = new Random(1);
    for (int i = 0; i < 5000; i++) {
      String damaged = new String(Mutations.mutateBytes(random, BULK.getBytes(UTF_8)), UTF_8);
      List<String> items = describeItems(BULK + damaged + "\n\n" + BULK);
      assertThat(items.subList(0, 4))
          .as(damaged)
          .isEqualTo(EXPECTED)
          .isEqualTo(items.subList(items.size() - 4, items.size()));
    }
  }

  @Test
  void scannerAgreesWithTheJsonParser() {
    var random = new Random(2);
    byte[] original = "{\"index\": {\"_index\":\"freight-1\" , \"_id\":\"a b\"} }".getBytes(UTF_8);
    int scannedCount = 0;
    for (int i = 0; i < 50_000; i++) {
      byte[] line = Mutations.mutateBytes(random, original);
      BulkAction parsed = BulkAction.parse(line, 0, line.length);
      BulkAction scanned = new PlainActionScanner(line).scanLine(0, line.length);
      if (scanned != null) {
        scannedCount++;
        assertThat(listFields(scanned)).as(new String(line, UTF_8)).isEqualTo(listFields(parsed));
      }
    }
    assertThat(scannedCount).isGreaterThan(1000);
  }

  private static String expandLines(String lines) {
    return lines.replace('\'', '"').replace('~', '\n') + "\n";
  }

  private static List<Object> listFields(BulkAction action) {
    return Arrays.asList(action.type, action.target, action.id, action.problem);
  }

  private static List<String> describeItems(String body) {
    return BulkParser.parse(body.getBytes(UTF_8), "default", 100).stream()
        .map(BulkParserTest::describeItem)
        .toList();
  }

  private static String describeItem(BulkItem item) {
    if (item.getResult() instanceof WriteResult.Failure failure) {
      return failure.error().getStatus() + " " + failure.error().getReason();
    }
    WriteItem write = item.getWrite();
    String source = new String(write.buffer(), write.sourceOffset(), write.sourceLength(), UTF_8);
    return "%s %s %s %s".formatted(write.type(), item.getTarget(), write.id(), source);
  }
}
