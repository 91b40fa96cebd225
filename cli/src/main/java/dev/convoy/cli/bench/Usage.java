package dev.convoy.cli.bench;

/** Running totals at one moment, or their change over an interval. Unknown values are NaN. */
record Usage(
    double seconds,
    double eventCount,
    double searchCount,
    double nodeCpuMicros,
    double storeCpuMicros,
    double emulatorCpuMicros,
    double driverCpuMicros,
    double crossZoneBytes,
    double crossRegionBytes,
    double objectStoreBytes,
    double bulkCount,
    double primaryRequestCount,
    double messageCount,
    double diskReadCount,
    double diskReadBytes) {

  Usage subtract(Usage earlier) {
    return new Usage(
        seconds - earlier.seconds,
        eventCount - earlier.eventCount,
        searchCount - earlier.searchCount,
        nodeCpuMicros - earlier.nodeCpuMicros,
        storeCpuMicros - earlier.storeCpuMicros,
        emulatorCpuMicros - earlier.emulatorCpuMicros,
        driverCpuMicros - earlier.driverCpuMicros,
        crossZoneBytes - earlier.crossZoneBytes,
        crossRegionBytes - earlier.crossRegionBytes,
        objectStoreBytes - earlier.objectStoreBytes,
        bulkCount - earlier.bulkCount,
        primaryRequestCount - earlier.primaryRequestCount,
        messageCount - earlier.messageCount,
        diskReadCount - earlier.diskReadCount,
        diskReadBytes - earlier.diskReadBytes);
  }

  /** Returns the CPU time of the system under test: its nodes, controllers and stores. */
  double getSystemCpuMicros() {
    return nodeCpuMicros + storeCpuMicros;
  }
}
