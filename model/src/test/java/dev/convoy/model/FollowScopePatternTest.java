package dev.convoy.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FollowScopePatternTest {
  @ParameterizedTest
  @CsvSource({
    "*,convoy-conflicts,true",
    "convoy-conflicts,convoy-conflicts,true",
    "con*,convoy-conflicts,false",
    "con*,convoy-conflicts-recovered-0123456789abcdef-e1,false",
    "con*,consignments,true",
    "payroll,payroll-recovered-0123456789abcdef-e1,true",
    "payroll-*,payroll-recovered-0123456789abcdef-e1,false",
    "payroll-*,payroll-recovered-items,true",
  })
  void scopeFollowsTheRulesOfKeys(String pattern, String name, boolean expected) {
    assertThat(new FollowScope(List.of(pattern)).includesName(name)).isEqualTo(expected);
  }
}
