package dev.convoy.index.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DryRunValidationTest {
  @Test
  void encodesTheEventsThatTheMappingAccepts() throws IOException {
    IndexInfo index =
        IndexInfo.newBuilder()
            .setUuid(1)
            .setName(".ds-events-000001")
            .setStream("events")
            .setShardCount(1)
            .setMappingVersion(1)
            .setMappingJson("{\"properties\":{\"@timestamp\":{\"type\":\"date\"}}}")
            .build();
    List<byte[]> sources =
        IntStream.range(0, 25)
            .mapToObj(number -> number == 7 ? "\"never\"" : Integer.toString(number))
            .map(timestamp -> ("{\"@timestamp\":" + timestamp + "}").getBytes(UTF_8))
            .toList();

    assertThat(DryRunValidation.validateSources(index, sources)).isEqualTo(24);
  }
}
