package dev.convoy.index.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MappingSharingTest {
  @Test
  void differentMappingsShareTheNamesAndDefinitionsOfEqualFields() {
    String format = "{\"properties\":{\"sensor\":{\"type\":\"long\"},\"%s\":{\"type\":\"ip\"}}}";
    Mapping first = Mapping.parse(format.formatted("source"));
    Mapping second = Mapping.parse(format.formatted("destination"));

    MappedField field = first.findField("sensor");
    assertThat(second.findField("sensor").name()).isSameAs(field.name());
    assertThat(second.getParameter(field, "type")).isSameAs(first.getParameter(field, "type"));
  }
}
