package dev.convoy.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.LeaderWriteRequest;
import dev.convoy.model.proto.WritePatterns;
import org.junit.jupiter.api.Test;

class ForwardedGrantsTest {
  private final WriteOptions options =
      LeaderWriteCodec.decodeOptions(
          LeaderWriteRequest.newBuilder()
              .addPermittedNames("ledger")
              .addPermittedNames(".ds-events-000001")
              .setPatterns(WritePatterns.newBuilder().addWrite("orders*").addCreateDoc("ledger"))
              .build());

  @Test
  void nameOfACreateGrantsNoOtherWrite() {
    assertThat(options.permitsWrite("ledger", /* onlyAdds= */ true)).isTrue();
    assertThat(options.permitsWrite("ledger", /* onlyAdds= */ false)).isFalse();
  }

  @Test
  void patternsDecideAboutAMemberThatTheFollowerDidNotName() {
    assertThat(options.permitsWrite("orders-2", /* onlyAdds= */ false)).isTrue();
    assertThat(options.permitsWrite("invoices", /* onlyAdds= */ true)).isFalse();
    assertThat(options.isForwarded()).isFalse();
  }

  @Test
  void deletedBackingIndexStaysPermitted() {
    assertThat(options.permitsWrite(".ds-events-000001", /* onlyAdds= */ false)).isTrue();
  }
}
