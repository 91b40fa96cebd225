package dev.convoy.protocol.controller.settings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WildcardIntersectionTest {
  @Test
  void resultMatchesExactlyTheCommonNames() {
    List<String> names = listStrings("ab", 6);
    List<String> expressions = listStrings("ab*", 4);
    for (String first : expressions) {
      for (String second : expressions) {
        List<String> common = WildcardIntersection.intersectLists(List.of(first), List.of(second));

        assertThat(filterNames(names, common))
            .as("%s and %s", first, second)
            .isEqualTo(filterNames(filterNames(names, List.of(first)), List.of(second)));
      }
    }
  }

  private static List<String> filterNames(List<String> names, List<String> expressions) {
    return names.stream().filter(name -> Names.matchesAny(expressions, name)).toList();
  }

  private static List<String> listStrings(String alphabet, int maxLength) {
    List<String> strings = new ArrayList<>(List.of(""));
    for (int index = 0; strings.get(index).length() < maxLength; index++) {
      String prefix = strings.get(index);
      alphabet.chars().forEach(letter -> strings.add(prefix + (char) letter));
    }
    return strings.subList(1, strings.size());
  }
}
