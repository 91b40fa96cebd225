package dev.convoy.cli.bench;

import dev.convoy.cli.bench.load.LatencyRecorder;
import dev.convoy.model.Json;
import tools.jackson.databind.node.ObjectNode;

/** The JSON line of one run. docs/benchmark.md describes its fields. */
final class RunReport {
  // IPv4 and TCP with timestamps, at an MTU of 1,500.
  private static final int PACKET_HEADER_BYTES = 52;
  private static final int TCP_PAYLOAD_BYTES = 1448;

  final ObjectNode json = Json.MAPPER.createObjectNode();

  void putUsage(Usage usage) {
    putFigure("events_per_second", usage.eventCount() / usage.seconds());
    putFigure("searches_per_second", usage.searchCount() / usage.seconds());
    putFigure("events_per_core_second", usage.eventCount() / usage.getSystemCpuMicros() * 1e6);
    putFigure("cpu_us_per_event", usage.getSystemCpuMicros() / usage.eventCount());
    putFigure("node_cpu_us_per_event", usage.nodeCpuMicros() / usage.eventCount());
    putFigure("store_cpu_us_per_event", usage.storeCpuMicros() / usage.eventCount());
    putFigure("emulator_cpu_us_per_event", usage.emulatorCpuMicros() / usage.eventCount());
    putFigure("driver_cpu_us_per_event", usage.driverCpuMicros() / usage.eventCount());
    putFigure("cross_zone_bytes_per_event", usage.crossZoneBytes() / usage.eventCount());
    putFigure("cross_region_bytes_per_event", usage.crossRegionBytes() / usage.eventCount());
    putFigure("object_store_bytes_per_event", usage.objectStoreBytes() / usage.eventCount());
    putFigure("requests_per_bulk", usage.primaryRequestCount() / usage.bulkCount());
    putFigure("messages_per_thousand_events", 1000 * usage.messageCount() / usage.eventCount());
    // Each message ends in a partial segment, and every second segment is acknowledged.
    double packetCount =
        1.5
            * (usage.messageCount()
                + (usage.crossZoneBytes() + usage.crossRegionBytes()) / TCP_PAYLOAD_BYTES);
    putFigure(
        "estimated_header_bytes_per_event", packetCount * PACKET_HEADER_BYTES / usage.eventCount());
  }

  void putLatency(String name, LatencyRecorder recorder) {
    // Responses that arrived after the end of the run belong to it.
    recorder.finishInterval(true);
    putFigure(name + "_p50_ms", recorder.getPercentileMillis(50));
    putFigure(name + "_p99_ms", recorder.getPercentileMillis(99));
    putFigure(name + "_p999_ms", recorder.getPercentileMillis(99.9));
    putFigure(name + "_max_ms", recorder.getPercentileMillis(100));
  }

  void putFigure(String name, double value) {
    if (Double.isFinite(value)) {
      json.put(name, Math.round(value * 10) / 10.0);
    } else {
      json.putNull(name);
    }
  }
}
