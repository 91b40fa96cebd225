package dev.convoy.index.write;

import static dev.convoy.index.write.InMemoryShard.createItem;
import static dev.convoy.index.write.InMemoryShard.toJson;
import static dev.convoy.model.WriteItem.Type.DELETE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static dev.convoy.model.WriteItem.Type.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.convoy.index.ShardWriter.Prepared;
import dev.convoy.model.Branch;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteLimitsTest {
  private static final int MAX_DOCUMENT_BYTES = 1000;

  private final InMemoryShard shard =
      new InMemoryShard(
          toJson(
              "{'dynamic':false,'properties':{'n':{'type':'long','fields':{%s}},'k':{'type':'keyword','fields':{%s}}}}"
                  .formatted(
                      formatMembers(9, "{'type':'long'}"), formatMembers(9, "{'type':'text'}"))));

  @BeforeEach
  void applyLimits() {
    shard.limits = new WriteLimits(MAX_DOCUMENT_BYTES);
    shard.restart(1);
  }

  @Test
  void countsAValueOncePerMultiField() {
    assertThat(
            writeItems(
                createItem(INDEX, "a", formatNumbers(151)),
                createItem(INDEX, "a", "{'k':'%s'}".formatted("x".repeat(300))),
                createItem(
                    UPDATE, "a", "{'doc_as_upsert':true,'doc':%s}".formatted(formatNumbers(151))),
                createItem(INDEX, "a", formatNumbers(150))))
        .containsExactly("413", "413", "413", "stored");
  }

  @Test
  void endsARecordAtTheLimitOfItsIndexedBytes() {
    WriteItem item = createItem(INDEX, null, formatNumbers(60));
    assertThat(writeItems(item, item, item)).containsExactly("stored", "stored", "429");
  }

  @Test
  void mergedDocumentIsExemptAndCanBeDeleted() {
    ByteString source = ByteString.copyFromUtf8(toJson(formatNumbers(400)));
    Prepared merged =
        shard.prepareWithMappingUpdates(
            () -> shard.writer.prepareMerge(merge -> merge.putDocument("a", source), shard.index));
    shard.apply(merged.record());

    assertThat(shard.readValues(0)).hasSize(4000);
    assertThat(writeItems(createItem(DELETE, "a", ""))).containsExactly("stored");
  }

  @Test
  void updateCannotGrowADocumentBeyondTheLimit() {
    String text = "x".repeat(600);
    assertThat(
            writeItems(
                createItem(INDEX, "a", "{'first':'%s'}".formatted(text)),
                createItem(UPDATE, "a", "{'doc':{'second':'%s'}}".formatted(text)),
                createItem(INDEX, "large", "{'first':'%s','v':1}".formatted(text + text)),
                createItem(UPDATE, "large", "{'doc':{'v':2}}"),
                createItem(UPDATE, "large", "{'doc':{'v':10}}")))
        .containsExactly("stored", "413", "stored", "stored", "413");
  }

  @Test
  void refusesAnUpdateWhosePathsRepeatALongName() {
    assertThat(shard.writer.enterBranch(new Branch(1, 1L << 40))).isTrue();
    String update = "{'doc_as_upsert':true,'doc':{'" + "n".repeat(200) + "':{%s}}}";
    assertThat(
            writeItems(
                createItem(UPDATE, "a", update.formatted(formatMembers(20, "1"))),
                createItem(UPDATE, "a", update.formatted(formatMembers(10, "1")))))
        .containsExactly("413", "stored");
  }

  @Test
  void updatesOfLargeSourcesRunOneAtATime() {
    writeItems(createItem(INDEX, "large", "{'text':'%s','v':1}".formatted("x".repeat(256 << 10))));
    CompletableFuture<List<String>> update;
    shard.limits.largeUpdateLock.lock();
    try {
      update =
          CompletableFuture.supplyAsync(
              () -> writeItems(createItem(UPDATE, "large", "{'doc':{'v':2}}")));
      await().atMost(Duration.ofMinutes(1)).until(shard.limits.largeUpdateLock::hasQueuedThreads);
    } finally {
      shard.limits.largeUpdateLock.unlock();
    }
    assertThat(update.join()).containsExactly("stored");
    assertThat(shard.limits.largeUpdateLock.isLocked()).isFalse();
  }

  private List<String> writeItems(WriteItem... items) {
    return shard.write(items).stream()
        .map(
            result ->
                result instanceof WriteResult.Failure failure
                    ? Integer.toString(failure.error().getStatus())
                    : "stored")
        .toList();
  }

  private static String formatNumbers(int count) {
    return "{'n':[" + "1,".repeat(count - 1) + "1]}";
  }

  private static String formatMembers(int count, String value) {
    return IntStream.range(0, count)
        .mapToObj(number -> "'m" + number + "':" + value)
        .collect(Collectors.joining(","));
  }
}
