package dev.convoy.index.write;

import static dev.convoy.index.write.InMemoryShard.createItem;
import static dev.convoy.index.write.InMemoryShard.toJson;
import static dev.convoy.model.WriteItem.Type.CREATE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static dev.convoy.model.WriteItem.Type.UPDATE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.convoy.index.document.EventTimestamps;
import dev.convoy.index.search.hit.SourceFilter;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.IndexInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.MissingNode;

/** Whatever a stream stores can be returned as JSON, and found again by a replay. */
class StoredEventTest {
  private static final String MAPPING =
      "{'properties':{'@timestamp':{'type':'date','ignore_malformed':true}}}";

  private final InMemoryShard shard =
      new InMemoryShard(IndexInfo.newBuilder().setStream("events").setMappingJson(toJson(MAPPING)));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[70000,null]",
        "[null,70000]",
        "[[],70000]",
        "[[null],[70000]]",
        "[{'a':1},70000]"
      })
  void replayCheckReadsTheIndexedTimestamp(String value) {
    WriteItem create = createItem(CREATE, "a", "{'@timestamp':%s}".formatted(value));
    WriteItem update = createItem(UPDATE, "a", "{'doc':{'@timestamp':%s}}".formatted(value));
    shard.write(create);

    assertThat(shard.readValues(0)).containsExactly("@timestamp=70000");
    assertThat(EventTimestamps.forIndex(shard.index).findMillis(create)).hasValue(70_000);
    assertThat(EventTimestamps.forIndex(shard.index).findMillis(update)).hasValue(70_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "[]", "[[null]]"})
  void absentTimestampIsNotReadFromTheNextMember(String value) {
    WriteItem create = createItem(CREATE, "a", "{'@timestamp':%s,'n':70000}".formatted(value));
    assertThat(EventTimestamps.forIndex(shard.index).findMillis(create)).isEmpty();
  }

  @Test
  void timestampOfAnEventCanBeRespelledButNotChanged() {
    shard.write(createItem(CREATE, "a", "{'@timestamp':70000}"));

    assertRefused(createItem(UPDATE, "a", "{'doc':{'@timestamp':70001}}"), "cannot change");
    assertRefused(createItem(INDEX, "a", "{'@timestamp':70001}"), "cannot change");
    assertThat(
            shard.write(
                createItem(UPDATE, "a", "{'doc':{'@timestamp':'1970-01-01T00:01:10Z','n':1}}"),
                createItem(INDEX, "a", "{'@timestamp':70000,'n':2}")))
        .allMatch(WriteResult.Success.class::isInstance);
  }

  @Test
  void refusesASourceThatStillStartsWithAByteOrderMark() {
    assertRefused(createItem(CREATE, "a", "\uFEFF{'@timestamp':70000}"), "byte order mark");
  }

  @Test
  void storedByteOrderMarkIsMergedButNotReturned() {
    String source = toJson("{'@timestamp':70000}");
    ByteString marked = ByteString.copyFromUtf8("\uFEFF" + source);
    shard.apply(
        shard
            .prepareWithMappingUpdates(
                () ->
                    shard.writer.prepareMerge(merge -> merge.putDocument("a", marked), shard.index))
            .record());

    var returned = SourceFilter.parse(MissingNode.getInstance()).apply(shard.findDocument("a"));
    assertThat(returned.source()).asString(UTF_8).isEqualTo(source);

    shard.write(createItem(UPDATE, "a", "{'doc':{'n':1}}"));
    assertThat(shard.findDocument("a").source())
        .asString(UTF_8)
        .isEqualTo(toJson("{'@timestamp':70000,'n':1}"));
  }

  private void assertRefused(WriteItem item, String expectedReason) {
    assertThat(shard.write(item).getFirst())
        .isInstanceOfSatisfying(
            WriteResult.Failure.class,
            failure -> {
              assertThat(failure.error().getStatus()).isEqualTo(400);
              assertThat(failure.error().getReason()).contains(expectedReason);
            });
  }
}
