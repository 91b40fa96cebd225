package dev.convoy.cli.bench.workload;

import static dev.convoy.cli.bench.workload.FreightEvent.ACTIONS;
import static dev.convoy.cli.bench.workload.FreightEvent.SUBJECTS;
import static dev.convoy.cli.bench.workload.SearchType.formatMatch;
import static dev.convoy.cli.bench.workload.SearchType.formatTerm;
import static dev.convoy.cli.bench.workload.SearchType.getFirstWord;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** The reference workload: shipment and sensor events, and the dispatchers' searches. */
sealed class FreightSchema implements Schema permits HistorySchema {
  private static final int CELL_UNITS = FreightEvent.UNITS_PER_DEGREE / 2;
  private static final Set<String> EXCEPTION_STATUSES =
      Set.of("delayed", "exception", "customs_hold");
  private static final List<SearchType> SEARCH_TYPES =
      List.of(
          createLookup("shipment_timeline", 50),
          new SearchType(
              "vehicle_position",
              15,
              1,
              0,
              event -> asFreight(event).vehicleId,
              _ -> true,
              key -> formatTerm("vehicle_id", "TRK-", key, 5)),
          new SearchType(
              "depot_exceptions",
              15,
              20,
              15,
              event -> asFreight(event).destination,
              event -> EXCEPTION_STATUSES.contains(event.getCategory()),
              key ->
                  formatTerm("destination", "DEP-", key, 3)
                      + ",{\"terms\":{\"status\":[\"delayed\",\"exception\",\"customs_hold\"]}}"),
          new SearchType(
              "cold_chain_check",
              8,
              20,
              60,
              event -> asFreight(event).customerId,
              event -> event.getMetric() > 8,
              key ->
                  formatTerm("customer_id", "C", key, 5)
                      + ",{\"range\":{\"sensor.temperature_c\":{\"gt\":8}}}"),
          new SearchType(
              "note_search",
              5,
              10,
              15,
              FreightSchema::getNoteKey,
              event -> !asFreight(event).isSensor,
              FreightSchema::formatNoteFilter),
          new SearchType(
              "nearby_events",
              4,
              20,
              5,
              FreightSchema::getCellKey,
              _ -> true,
              FreightSchema::formatCellFilter),
          new SearchType(
              "customer_dashboard",
              3,
              0,
              60,
              event -> asFreight(event).customerId,
              _ -> true,
              key -> formatTerm("customer_id", "C", key, 5)));

  private final ZipfSampler shipments = new ZipfSampler(1_000_000, 0.8);

  @Override
  public String getName() {
    return "freight";
  }

  @Override
  public Event createEvent(
      Workload workload, long eventNumber, long timestampMillis, SplittableRandom random) {
    return new FreightEvent(timestampMillis, shipments.sampleRank(random), random);
  }

  @Override
  public List<SearchType> getSearchTypes() {
    return SEARCH_TYPES;
  }

  @Override
  public String getCategoryField() {
    return "status";
  }

  @Override
  public String getMetricField() {
    return "sensor.temperature_c";
  }

  static SearchType createLookup(String name, int percentage) {
    return new SearchType(
        name,
        percentage,
        20,
        0,
        event -> asFreight(event).shipmentId,
        _ -> true,
        key -> formatTerm("shipment_id", "FF", key, 10));
  }

  private static FreightEvent asFreight(Event event) {
    return (FreightEvent) event;
  }

  private static long getNoteKey(Event event) {
    return (long) asFreight(event).subjectIndex * ACTIONS.size() + asFreight(event).actionIndex;
  }

  private static String formatNoteFilter(long key) {
    String subject = SUBJECTS.get((int) key / ACTIONS.size());
    String action = ACTIONS.get((int) key % ACTIONS.size());
    return formatMatch("message", getFirstWord(subject) + " " + getFirstWord(action));
  }

  /** Packs the row and column of the half-degree grid cell that contains the event. */
  private static long getCellKey(Event event) {
    long row = Math.floorDiv(asFreight(event).latitude, CELL_UNITS);
    int column = Math.floorDiv(asFreight(event).longitude, CELL_UNITS);
    return (row << 32) | Integer.toUnsignedLong(column);
  }

  private static String formatCellFilter(long key) {
    int row = (int) (key >> 32);
    int column = (int) key;
    var clause = new StringBuilder("{\"geo_bounding_box\":{\"location\":{");
    appendCellEdge(clause.append("\"top_left\":{\"lat\":"), row + 1);
    appendCellEdge(clause.append(",\"lon\":"), column);
    appendCellEdge(clause.append("},\"bottom_right\":{\"lat\":"), row);
    appendCellEdge(clause.append(",\"lon\":"), column + 1);
    return clause.append("}}}}").toString();
  }

  /**
   * Edges lie halfway between generated coordinates, so index quantization cannot affect a match.
   */
  private static void appendCellEdge(StringBuilder output, int cellIndex) {
    Decimals.appendScaled(output, cellIndex * CELL_UNITS * 10 - 5, 6);
  }
}
