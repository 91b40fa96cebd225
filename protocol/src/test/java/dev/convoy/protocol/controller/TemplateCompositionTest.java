package dev.convoy.protocol.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Json;
import dev.convoy.model.proto.Resource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class TemplateCompositionTest {
  private static final String WITH_FIELD = "{'properties':{'hold':{'type':'keyword'}}}";
  private static final String WITH_PARAMETER = "{'type':'object','dynamic':'false'}";

  private final ControllerFixture home = new ControllerFixture("home", 3, "east");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergesAnObjectThatOneLayerDefinesWithoutProperties(boolean isFieldFirst) {
    String content = "'template':{'mappings':{'properties':{'customs':%s}}}";
    home.putResource(
        Resource.Kind.COMPONENT_TEMPLATE,
        "base",
        "{" + content.formatted(isFieldFirst ? WITH_FIELD : WITH_PARAMETER) + "}");
    home.putResource(
        Resource.Kind.INDEX_TEMPLATE,
        "parcels",
        "{'index_patterns':'parcels','composed_of':'base',"
            + content.formatted(isFieldFirst ? WITH_PARAMETER : WITH_FIELD)
            + "}");
    home.create("parcels");

    JsonNode customs =
        Json.MAPPER.readTree(home.getIndex("parcels").getMappingJson()).at("/properties/customs");
    assertThat(customs.at("/properties/hold/type").asString("")).isEqualTo("keyword");
    assertThat(customs.path("dynamic").asString("")).isEqualTo("false");
  }
}
