package dev.convoy.protocol.merge;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.TailRequest;
import java.lang.reflect.Proxy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TailExportTest {
  /** The holder is in another epoch, so a request that passes the first check fails the second. */
  @ParameterizedTest
  @CsvSource({
    "5, 6, is importing a commit",
    "6, 6, entering epoch",
    "0, 6, entering epoch",
    "0, 0, entering epoch",
    "5, 0, is importing a commit"
  })
  void onlyAnImportFromAnotherOrAnUnknownIncarnationDefersTheRequest(
      long importIncarnation, long requestIncarnation, String expectedReason) {
    var host =
        (MergeHost)
            Proxy.newProxyInstance(
                MergeHost.class.getClassLoader(),
                new Class<?>[] {MergeHost.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "getImportIncarnation" -> importIncarnation;
                      case "getState" -> ClusterState.EMPTY;
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    TailRequest request =
        TailRequest.newBuilder().setEpoch(7).setIncarnation(requestIncarnation).build();

    assertThatThrownBy(() -> TailExport.answerRequest(host, request))
        .isInstanceOf(ConvoyException.class)
        .hasMessageContaining(expectedReason);
  }
}
