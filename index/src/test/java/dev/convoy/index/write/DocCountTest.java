package dev.convoy.index.write;

import static dev.convoy.index.write.InMemoryShard.createItem;
import static dev.convoy.index.write.InMemoryShard.toJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DocCountTest {
  private static final byte[] SOURCE = toJson("{'depot':'Oslo','_doc_count':40}").getBytes(UTF_8);

  @ParameterizedTest
  @ValueSource(
      strings = {"{}", "{'dynamic':false}", "{'properties':{'_doc_count':{'type':'long'}}}"})
  void onlyAMergeStoresTheKey(String mapping) {
    var shard = new InMemoryShard(toJson(mapping));
    assertThatThrownBy(() -> shard.appendDocument(SOURCE)).hasMessageContaining("[_doc_count]");
    assertThat(shard.mergeDocument("a", SOURCE)).isZero();
    assertThatThrownBy(() -> shard.appendDocument(SOURCE)).hasMessageContaining("[_doc_count]");
    assertThat(
            shard.write(
                createItem(
                    WriteItem.Type.UPDATE, "b", "{'doc':{'_doc_count':2},'doc_as_upsert':true}"),
                createItem(WriteItem.Type.INDEX, "a", "{'summary':{'_doc_count':40}}")))
        .hasExactlyElementsOfTypes(WriteResult.Failure.class, WriteResult.Success.class);
  }
}
