package dev.convoy.protocol.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.Command;
import dev.convoy.protocol.controller.catalog.FieldTypeConflicts;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DynamicMappingUpdateTest {
  private static final String CONFLICTING_UPDATE =
      formatMapping("'a':{'properties':{'b':{'type':'text'}}},'added':{'type':'long'}");

  private final ControllerFixture home = new ControllerFixture("home", 3);

  @BeforeEach
  void createIndex() {
    home.create("orders");
    submitUpdate(formatMapping("'a':{'properties':{'b':{'type':'long'}}}"));
  }

  @Test
  void updateAddsNoFieldIfAnotherShardHasGivenOneOfThemAnotherType() {
    submitUpdate(CONFLICTING_UPDATE);
    submitUpdate(
        formatMapping("'a':{'properties':{'b':{'type':'long'}}},'agreed':{'type':'long'}"));

    assertThat(getMappingJson()).contains("agreed").doesNotContain("added");
  }

  @Test
  void shardThatHasLoggedAnotherTypeStillAddsFields() {
    submitUpdate(FieldTypeConflicts.removeConflicts(getMappingJson(), CONFLICTING_UPDATE));

    assertThat(getMappingJson()).contains("added").doesNotContain("text");
  }

  @Test
  void anotherDateFormatConflictsLikeAnotherType() {
    String update =
        formatMapping("'day':{'type':'date','format':'yyyy/MM/dd'},'added':{'type':'long'}");
    submitUpdate(formatMapping("'day':{'type':'date'}"));

    submitUpdate(update);
    assertThat(getMappingJson()).doesNotContain("added");

    submitUpdate(FieldTypeConflicts.removeConflicts(getMappingJson(), update));
    assertThat(getMappingJson()).contains("added");
  }

  private String getMappingJson() {
    return home.getIndex("orders").getMappingJson();
  }

  private static String formatMapping(String fields) {
    return ("{'properties':{" + fields + "}}").replace('\'', '"');
  }

  private void submitUpdate(String mappingJson) {
    Command.Builder command = Command.newBuilder();
    command
        .getPutMappingBuilder()
        .addIndexUuids(home.getIndex("orders").getUuid())
        .setMappingJson(mappingJson)
        .setDynamic(true);
    home.execute(command);
  }
}
