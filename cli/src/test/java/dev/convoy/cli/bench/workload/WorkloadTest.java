package dev.convoy.cli.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Json;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class WorkloadTest {
  @ParameterizedTest
  @ValueSource(strings = {"freight", "history", "logs"})
  void bulksHoldReproducibleMappedEvents(String schemaName) {
    var parameters =
        new Workload.Parameters(
            Schema.forName(schemaName),
            3,
            "test",
            5,
            1_800_000_000_000L,
            100,
            100,
            3_600_000,
            true,
            2048);
    List<String> lines =
        new String(new Workload(parameters).encodeBulk(0, 200), UTF_8).lines().toList();
    var workload = new Workload(parameters);
    JsonNode properties = parameters.schema().loadMappings().path("properties");
    assertThat(lines).hasSize(400).doesNotHaveDuplicates();
    for (int number = 0; number < 200; number++) {
      String source = lines.get(2 * number + 1);
      assertThat(Json.MAPPER.readTree(lines.get(2 * number)).at("/create/_index").asString())
          .isEqualTo("test-00" + workload.getStreamIndex(number));
      assertThat(source)
          .isEqualTo(new String(workload.encodeSource(number), UTF_8))
          .hasSizeBetween(2048, 2070);
      assertThat(Json.MAPPER.readTree(source).propertyNames())
          .isSubsetOf(properties.propertyNames());
      assertThat(
              Json.MAPPER
                  .readTree(workload.formatSearchBody(workload.createSearch(number, 200)))
                  .at("/query/bool/filter"))
          .isNotEmpty();
    }
  }

  @Test
  void hottestOf400StreamsTakes15Percent() {
    Workload workload = Workload.createFreight(1, 400, 1000);
    assertThat(
            LongStream.range(0, 100_000)
                .filter(number -> workload.getStreamIndex(number) == 0)
                .count())
        .isBetween(14_700L, 15_700L);
  }

  @Test
  void historyShipmentsLiveThreeDaysMostlyInOneStream() {
    int eventCount = 168 * 3000;
    var workload =
        new Workload(
            new Workload.Parameters(
                Schema.forName("history"),
                1,
                "test",
                4,
                1_800_000_000_000L,
                1,
                eventCount,
                168 * 3_600_000L,
                false,
                0));
    Map<Long, List<Long>> eventsByShipment =
        LongStream.range(0, eventCount)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    number -> ((FreightEvent) workload.createEvent(number)).shipmentId));
    var hourlyRates = new DoubleSummaryStatistics();
    long homeEventCount = 0;
    for (List<Long> events : eventsByShipment.values()) {
      double hours = (events.getLast() - events.getFirst()) / 3000.0;
      assertThat(hours).isLessThan(72.2);
      if (hours > 60) {
        hourlyRates.accept(events.size() / hours);
      }
      homeEventCount +=
          Collections.max(
              events.stream()
                  .collect(Collectors.groupingBy(workload::getStreamIndex, Collectors.counting()))
                  .values());
    }
    assertThat(hourlyRates.getMin()).isBetween(0.5, 2.0);
    assertThat(hourlyRates.getAverage()).isBetween(14.0, 17.0);
    assertThat(hourlyRates.getMax()).isBetween(28.0, 33.0);
    assertThat((double) homeEventCount / eventCount).isBetween(0.95, 0.98);

    List<Search> lookups =
        LongStream.range(0, 20_000)
            .mapToObj(number -> workload.createSearch(number, eventCount))
            .filter(search -> search.type().name().endsWith("timeline"))
            .toList();
    assertThat(lookups)
        .filteredOn(search -> search.streamIndex() == Search.ALL_STREAMS)
        .hasSizeBetween(150, 250);
    assertThat(lookups)
        .filteredOn(search -> !eventsByShipment.containsKey(search.key()))
        .hasSizeBetween(900, 1100);
  }

  @Test
  void scaledDecimalsKeepSignAndLeadingZeros() {
    var output = new StringBuilder();
    Decimals.appendScaled(output, -5, 6);
    Decimals.appendScaled(output.append(' '), 3_600_100, 5);
    assertThat(output).hasToString("-0.000005 36.00100");
  }
}
