package dev.convoy.protocol.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.convoy.model.Branch;
import dev.convoy.model.Origin;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.merge.FieldPath;
import dev.convoy.model.proto.IndexInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplacedValuesTest {
  private static final long REPLICATED_END = 10;

  private final ReplacedValues replaced =
      new ReplacedValues(IndexInfo.getDefaultInstance(), 2, REPLICATED_END);
  private final DocumentRecord hidden =
      new DocumentRecord(
          "id",
          DocumentOrigins.NONE
              .applyPut(createOrigin(1, 0), EventVersion.NONE)
              .applyUpdate(createOrigin(1, 1), List.of(new FieldPath(List.of("a", "x"), false))),
          2,
          ByteString.copyFromUtf8("{\"a\":{\"x\":1,\"y\":[2]},\"b\":3}"));

  @Test
  void putErasesTheDocumentOnceASecondRegionHasIt() {
    DocumentOrigins unreplicated =
        hidden.origins().applyPut(createOrigin(2, REPLICATED_END), EventVersion.NONE);
    assertThat(replaced.eraseValues(hidden, unreplicated)).isEqualTo(hidden);

    DocumentRecord erased =
        replaced.eraseValues(
            hidden, hidden.origins().applyPut(createOrigin(2, 0), EventVersion.NONE));

    assertThat(erased.countSourceBytes()).isZero();
    assertThat(erased.version()).isEqualTo(hidden.version());
  }

  @Test
  void updateErasesOnlyItsValuesAndLaterJoinsHaveTheSameResult() {
    DocumentOrigins updated =
        hidden
            .origins()
            .applyUpdate(createOrigin(2, 0), List.of(new FieldPath(List.of("a"), false)));
    var target = new DocumentRecord("id", updated, 3, ByteString.copyFromUtf8("{\"a\":4,\"b\":3}"));

    DocumentRecord erased = replaced.eraseValues(hidden, updated);

    assertThat(erased.source().toStringUtf8()).isEqualTo("{\"a\":{\"x\":null,\"y\":null},\"b\":3}");
    assertThat(replaced.eraseValues(erased, updated)).isEqualTo(erased);
    assertThat(VersionJoin.joinRecords(target, erased).source()).isEqualTo(target.source());
    assertThat(VersionJoin.joinRecords(erased, target).source()).isEqualTo(target.source());
  }

  private static Origin createOrigin(int epoch, long seqNo) {
    return new Origin(new Branch(epoch, 1), seqNo);
  }
}
