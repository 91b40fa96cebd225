package dev.convoy.index.search;

import static dev.convoy.index.search.SearchExecutionTest.createItem;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

final class HighlightTest {
  private SearchableShard shard;

  @BeforeEach
  void openShard(@TempDir Path directory) throws IOException {
    shard = SearchableShard.open(directory);
  }

  @AfterEach
  void closeShard() throws IOException {
    shard.close();
  }

  @Test
  void largestFragmentSizeGivesTheWholeValue() throws IOException {
    assertThat(highlightNote("The door is open. Late.", "'fragment_size':2147483647"))
        .containsExactly("The <em>door</em> is open. Late.");
  }

  @Test
  void nulCharacterDoesNotEndTheValue() throws IOException {
    assertThat(highlightNote("a door \\u0000 b door c", "'number_of_fragments':0"))
        .containsExactly("a <em>door</em> \0 b <em>door</em> c");
  }

  @Test
  void longSentenceIsSplitAroundEveryMatchAtWordBoundaries() throws IOException {
    var random = new Random(1);
    List<String> words =
        random
            .ints(5_000, 0, 40)
            .mapToObj(number -> number == 0 ? "door" : "w" + number + "x")
            .toList();
    List<String> fragments =
        highlightNote(String.join(" ", words), "'fragment_size':60,'number_of_fragments':1000");
    assertThat(fragments)
        .allMatch(fragment -> fragment.replaceAll("</?em>", "").length() < 60 + "door".length())
        .allMatch(fragment -> fragment.matches("( ?(w\\d+x|<em>door</em>))+"));
    assertThat(String.join("", fragments).split("<em>", -1))
        .hasSize(1 + (int) words.stream().filter("door"::equals).count());
  }

  @Test
  void phrasePrefixDoesNotFailTheHighlighter() throws IOException {
    shard.writeItems(List.of(createItem("a", "{'note':'the door is open'}")));

    assertThat(
            shard
                .search(
                    "{'query':{'match_phrase_prefix':{'note':'door i'}},'highlight':{'fields':{'note':{}}}}")
                .findValuesAsString("_id"))
        .containsExactly("a");
  }

  @Test
  void widePhraseHighlightsEveryValueOfAnArray() throws IOException {
    String filler = "w ".repeat(300_000);
    shard.writeItems(
        List.of(
            createItem(
                "a",
                "{'note':['open door','%s','door open','%1$s','open old door']}"
                    .formatted(filler))));

    JsonNode response =
        shard.search(
            "{'query':{'match_phrase':{'note':{'query':'open door','slop':100}}},'highlight':{'fields':{'note':{'number_of_fragments':0}}}}");
    assertThat(response.findValue("highlight").required("note")).hasSize(3);
  }

  private List<String> highlightNote(String note, String options) throws IOException {
    shard.writeItems(List.of(createItem("a", "{'note':'" + note + "'}")));
    return shard
        .search(
            "{'query':{'match':{'note':'door'}},'highlight':{'fields':{'note':{" + options + "}}}}")
        .findValue("highlight")
        .required("note")
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }
}
