package dev.convoy.protocol.controller.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FieldTypeConflictsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {}                                   | {'properties':{'b':{'type':'long'}}}   | ``
          {'dynamic':'strict'}                 | {'properties':{'b':{'type':'long'}}}   | ``
          {'dynamic':false}                    | {'properties':{'b':{'type':'long'}}}   | a.b
          {'dynamic':'false'}                  | {'properties':{'b':{'type':'alias'}}}  | ``
          {'dynamic':false,'properties':{'b':{}}} | {'properties':{'b':{'properties':{'c':{'type':'ip'}}}}} | a.b.c
          {'type':'keyword'}                   | {'type':'keyword','fields':{'b':{'type':'text'}}} | a.b
          {'type':'keyword','fields':{'b':{'type':'text'}}} | {'type':'keyword'}        | ``
          {'type':'keyword','ignore_above':8}  | {'type':'keyword'}                     | a
          {'type':'keyword','index':false}     | {'type':'keyword'}                     | a
          {'type':'long','coerce':false,'ignore_malformed':true} | {'type':'long'}      | a
          {'type':'long','coerce':false}       | {'type':'long'}                        | ``
          {'type':'keyword','index':true}      | {'type':'keyword'}                     | ``
          """)
  void listsThePathsThatOnlyOneSideIndexes(String catalog, String other, String expectedPaths) {
    assertThat(
            String.join(
                ",", FieldTypeConflicts.listDivergentPaths(wrapField(catalog), wrapField(other))))
        .isEqualTo(expectedPaths);
  }

  @Test
  void listsAnObjectOnlyIfTheMergeEndsItsIgnoringOfNewFields() {
    String closed = wrapField("{'dynamic':false}");
    String open = wrapField("{}");

    assertThat(FieldTypeConflicts.listOpenedObjects(closed, open)).containsExactly("a");
    assertThat(FieldTypeConflicts.listOpenedObjects(open, closed)).isEmpty();
    assertThat(FieldTypeConflicts.listOpenedObjects("{\"dynamic\":false}", "{}"))
        .containsExactly("");
  }

  private static String wrapField(String definition) {
    return ("{'properties':{'a':" + definition + "}}").replace('\'', '"');
  }
}
