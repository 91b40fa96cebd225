package dev.convoy.protocol.controller.catalog;

import static dev.convoy.model.proto.Resource.Kind.INDEX_TEMPLATE;
import static dev.convoy.protocol.controller.catalog.ConflictStreamName.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.proto.Command;
import dev.convoy.protocol.controller.ControllerFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConflictStreamNameTest {
  private final ControllerFixture home = new ControllerFixture("home", 3);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void streamIsCreatedAtTheShardLimitAndBesideACatchAllTemplate(int priority) {
    home.putResource(INDEX_TEMPLATE, "all", "{'index_patterns':'*','priority':" + priority + "}");
    home.create("orders");
    home.putSetting("cluster.max_shards", "1");
    assertThatThrownBy(() -> home.create("invoices")).hasMessageContaining("max_shards");

    home.putResource(INDEX_TEMPLATE, NAME, "{'index_patterns':'" + NAME + "','data_stream':{}}");
    home.create(NAME);

    assertThat(home.getState().streams().get(NAME).getTemplate()).isEqualTo(NAME);
  }

  @Test
  void nameIsRefusedForAPlainIndexAnAliasAndAnotherTemplate() {
    home.create("orders");
    Command.Builder addAlias = Command.newBuilder();
    addAlias.getUpdateAliasesBuilder().addChangesBuilder().setAlias(NAME).setTarget("orders");

    assertThatThrownBy(() -> home.create(NAME)).hasMessageContaining("reserved");
    assertThatThrownBy(() -> home.execute(addAlias)).hasMessageContaining("reserved");
    assertThatThrownBy(() -> home.putResource(INDEX_TEMPLATE, NAME, "{'index_patterns':'*'}"))
        .hasMessageContaining("data_stream");
  }
}
