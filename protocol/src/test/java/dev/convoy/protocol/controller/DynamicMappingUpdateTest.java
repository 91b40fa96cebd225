package dev.convoy.protocol.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.proto.Command;
import org.junit.jupiter.api.Test;

class DynamicMappingUpdateTest {
  private final ControllerFixture home = new ControllerFixture("home", 3);

  @Test
  void updateAddsNoFieldIfAnotherShardHasGivenOneOfThemAnotherType() {
    home.create("orders");
    addFields("'a':{'properties':{'b':{'type':'long'}}}");

    assertThatThrownBy(
            () -> addFields("'a':{'properties':{'b':{'type':'text'}}},'rejected':{'type':'long'}"))
        .hasMessageContaining("[b] already has type [long]");
    addFields("'a':{'properties':{'b':{'type':'long'}}},'accepted':{'type':'long'}");

    assertThat(home.getIndex("orders").getMappingJson())
        .contains("accepted")
        .doesNotContain("rejected");
  }

  private void addFields(String fields) {
    Command.Builder command = Command.newBuilder();
    command
        .getPutMappingBuilder()
        .addIndexUuids(home.getIndex("orders").getUuid())
        .setMappingJson(("{'properties':{" + fields + "}}").replace('\'', '"'))
        .setDynamic(true);
    home.execute(command);
  }
}
