package dev.convoy.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.request.ClockTime;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.protocol.write.ForwardedWrite;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LeaderWriteCodecTest {
  @Test
  void privilegeOnAStreamCoversItsBackingIndexOnALeaderThatDeletedIt() {
    String indexName = ".ds-events-000001";
    MetadataDelta.Builder catalog = MetadataDelta.newBuilder();
    catalog.addIndicesBuilder().setUuid(1).setName(indexName).setStream("events");
    var delete = new WriteItem(WriteItem.Type.DELETE, "p1", 7, 1, new byte[0], 0, 0);
    for (String permittedName : List.of("events", "other")) {
      byte[] payload =
          LeaderWriteCodec.encodeRequest(
              ClusterState.EMPTY.apply(catalog.build()),
              new ForwardedWrite.Request("home", 1, List.of(new BulkItem(indexName, 0, delete))),
              new LeaseGrant(1, ClockTime.UNKNOWN),
              new WriteOptions(Duration.ofSeconds(1), false, permittedName::equals));

      WriteOptions options = LeaderWriteCodec.decodeOptions(LeaderWriteCodec.parseRequest(payload));
      assertThat(options.permitsWrite(indexName, false)).isEqualTo(permittedName.equals("events"));
    }
  }

  @Test
  void forwardedItemKeepsItsIndexUuidAndAllowsIncomplete() {
    var delete =
        new WriteItem(WriteItem.Type.DELETE, "p1", 7, 1, new byte[0], 0, 0).allowIncomplete();
    byte[] payload =
        LeaderWriteCodec.encodeRequest(
            ClusterState.EMPTY,
            new ForwardedWrite.Request("home", 1, List.of(new BulkItem("parcels", -5, delete))),
            new LeaseGrant(1, ClockTime.UNKNOWN),
            new WriteOptions(Duration.ofSeconds(1), false, _ -> true));

    assertThat(LeaderWriteCodec.decodeRequest(LeaderWriteCodec.parseRequest(payload)).items())
        .singleElement()
        .matches(item -> item.getIndexUuid() == -5 && item.getWrite().allowsIncomplete());
  }
}
