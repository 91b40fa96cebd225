package dev.convoy.cli.bench;

/**
 * The CPU time of a generation's whole life, as a linear function of its event count.
 *
 * @param fixedMicros what one generation of all streams costs without any event
 */
record GenerationCosts(double microsPerEvent, double fixedMicros) {
  /** The CPU time from the first write of one generation of all streams until it is sealed. */
  record Sample(double eventCount, double cpuMicros) {}

  static GenerationCosts fitLine(Sample large, Sample small) {
    double microsPerEvent =
        (large.cpuMicros - small.cpuMicros) / (large.eventCount - small.eventCount);
    return new GenerationCosts(microsPerEvent, small.cpuMicros - small.eventCount * microsPerEvent);
  }

  double computeMicrosPerEvent(double eventsPerGeneration) {
    return microsPerEvent + fixedMicros / eventsPerGeneration;
  }
}
