package dev.convoy.index.write;

import static dev.convoy.index.write.InMemoryShard.createItem;
import static dev.convoy.model.WriteItem.Type.CREATE;
import static dev.convoy.model.WriteItem.Type.DELETE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static dev.convoy.model.WriteItem.Type.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.ShardWriter.Prepared;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.model.Branch;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.RequestId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.IndexWriter;
import org.junit.jupiter.api.Test;

class BranchRecordTest {
  private static final Branch BRANCH = new Branch(7L << 32 | 12_345, (1L << 52) + 1);

  private final InMemoryShard shard = new InMemoryShard("");

  @Test
  void onlyTheFirstRecordOfABranchNamesIt() {
    appendEvent();
    int initialLevelLength = appendEvent().bytes().length;
    shard.writer.enterBranch(BRANCH);
    appendEvent();
    shard.restart(1);
    shard.writer.enterBranch(BRANCH);

    RecordBatch record = appendEvent();

    assertThat(record.bytes().length).isEqualTo(initialLevelLength - 1);
    assertThat(shard.decoder.getLineage().getBranch(record.firstSeqNo())).isEqualTo(BRANCH);
    assertThat(shard.decoder.getLineage().getMarks())
        .isEqualTo(HighWaterMarks.EMPTY.raise(new Branch(1, 1), 2).raise(BRANCH, 4));
  }

  @Test
  void writerRefusesAnIncarnationBelowThatOfItsLog() {
    shard.writer.enterBranch(BRANCH);
    appendEvent();

    assertThat(shard.writer.enterBranch(new Branch(BRANCH.epoch(), 1L << 52))).isFalse();
    assertThat(shard.writer.enterBranch(new Branch(BRANCH.epoch(), 3))).isFalse();
  }

  @Test
  void resultsOfALoggedNoopAreRecoverable() {
    shard.writer.enterBranch(BRANCH);
    shard.write(createItem(INDEX, "a", "{'v':1}"));
    WriteItem[] items = {createItem(UPDATE, "a", "{'doc':{'v':1}}"), createItem(DELETE, "a", "")};

    Prepared prepared = shard.prepare(items);

    assertThat(prepared.record().operationCount()).isEqualTo(2);
    assertThat(shard.writer.recoverResults(prepared.record(), List.of(items)))
        .isEqualTo(prepared.results());
  }

  @Test
  void shardRefusesMoreDocumentsThanLuceneCanRead() throws IOException {
    var full = new InMemoryShard("{\"properties\":{\"v\":{\"type\":\"long\"}}}");
    full.omittedDocumentCount = IndexWriter.MAX_DOCS - 1;
    // The state of an empty log ends with an empty lineage, which is replaced here.
    byte[] emptyState = new RecordDecoder().saveState();
    RecordCursor record =
        RecordBatch.ofRecord(
                0, IndexWriter.MAX_DOCS - 1, 1, 1, RequestId.INTERNAL, new ByteWriter(0))
            .openCursor();
    record.next();
    var state = new ByteWriter(64);
    state.writeBytes(emptyState, 0, emptyState.length - 1);
    state.writeByteArray(LogLineage.EMPTY.addRecord(record).toBytes());
    full.decoder = RecordDecoder.load(state.toByteArray());
    full.restart(1);

    List<WriteResult> results =
        full.prepare(
                createItem(INDEX, "a", "{'v':1}"),
                createItem(INDEX, "b", "{'v':1}"),
                createItem(DELETE, "a", ""))
            .results();

    assertThat(results)
        .hasExactlyElementsOfTypes(
            WriteResult.Success.class, WriteResult.Failure.class, WriteResult.Success.class);
    assertThat(((WriteResult.Failure) results.get(1)).error())
        .hasMessageContaining("cannot exceed");
  }

  private RecordBatch appendEvent() {
    RecordBatch record = shard.prepare(createItem(CREATE, null, "{'v':1}")).record();
    shard.apply(record);
    return record;
  }
}
