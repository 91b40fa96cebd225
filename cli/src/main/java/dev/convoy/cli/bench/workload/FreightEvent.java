package dev.convoy.cli.bench.workload;

import static dev.convoy.cli.bench.workload.Decimals.appendPadded;
import static dev.convoy.cli.bench.workload.Decimals.appendScaled;

import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/** A sensor reading (70%) or a scan (30%) of a shipment. */
final class FreightEvent implements Event {
  /** Coordinates are held as integers in units of 0.00001 degrees. */
  static final int UNITS_PER_DEGREE = 100_000;

  static final List<String> SUBJECTS =
      List.of(
          "pallet",
          "container",
          "trailer",
          "parcel",
          "reefer unit",
          "seal",
          "manifest",
          "driver",
          "crate",
          "door");
  static final List<String> ACTIONS =
      List.of(
          "scanned at dock",
          "loaded at gate",
          "held for inspection at bay",
          "reported damaged at ramp",
          "rerouted due to weather via lane",
          "released by customs at desk",
          "weighed on scale",
          "delayed by congestion near exit",
          "signed for at counter",
          "missing paperwork at checkpoint");
  private static final List<String> STATUSES =
      List.of(
          "in_transit",
          "in_transit",
          "in_transit",
          "in_transit",
          "at_hub",
          "at_hub",
          "loaded",
          "unloaded",
          "out_for_delivery",
          "delivered",
          "customs_hold",
          "delayed",
          "exception");

  final boolean isSensor;
  final long shipmentId;
  final int customerId;
  final int vehicleId;
  final int destination;
  final int latitude;
  final int longitude;
  final int temperatureTenths;
  final int subjectIndex;
  final int actionIndex;
  private final long timestampMillis;
  private final String status;
  private final int origin;
  private final int sensorId;
  private final int batteryPercentage;
  private final int weightTenths;

  /** Seeds the fields that no search reads, so that the oracle does not have to store them. */
  private final long detailSeed;

  FreightEvent(long timestampMillis, long shipmentSeed, SplittableRandom random) {
    this.timestampMillis = timestampMillis;
    // The seed keeps a shipment's attributes constant across its events.
    var shipment = new SplittableRandom(shipmentSeed);
    isSensor = random.nextInt(10) < 7;
    shipmentId = shipment.nextLong(10_000_000_000L);
    customerId = (int) (20_000 * Math.pow(shipment.nextDouble(), 3));
    vehicleId = shipment.nextInt(50_000);
    origin = shipment.nextInt(300);
    destination = shipment.nextInt(300);
    status = STATUSES.get(random.nextInt(STATUSES.size()));
    latitude = sampleCoordinate(shipment.nextDouble(36, 66), random);
    longitude = sampleCoordinate(shipment.nextDouble(-9, 30), random);
    sensorId = shipment.nextInt();
    temperatureTenths =
        (int) Math.round(10 * (shipment.nextDouble(-20, 18) + random.nextGaussian()));
    batteryPercentage = shipment.nextInt(10, 101);
    weightTenths = shipment.nextInt(10, 20_000);
    subjectIndex = random.nextInt(SUBJECTS.size());
    actionIndex = random.nextInt(ACTIONS.size());
    detailSeed = random.nextLong();
  }

  private static int sampleCoordinate(double centerDegrees, SplittableRandom random) {
    return (int) (UNITS_PER_DEGREE * (centerDegrees + random.nextDouble(-0.2, 0.2)));
  }

  @Override
  public long getTimestampMillis() {
    return timestampMillis;
  }

  @Override
  public String getCategory() {
    return status;
  }

  @Override
  public double getMetric() {
    return isSensor ? temperatureTenths / 10.0 : Double.NaN;
  }

  @Override
  public void appendFields(StringBuilder output) {
    var random = new SplittableRandom(detailSeed);
    output.append(",\"event_type\":\"").append(isSensor ? "sensor" : "scan");
    appendPadded(output.append("\",\"shipment_id\":\"FF"), shipmentId, 10);
    appendPadded(output.append("\",\"customer_id\":\"C"), customerId, 5);
    appendPadded(output.append("\",\"vehicle_id\":\"TRK-"), vehicleId, 5);
    appendPadded(output.append("\",\"origin\":\"DEP-"), origin, 3);
    appendPadded(output.append("\",\"destination\":\"DEP-"), destination, 3);
    output.append("\",\"status\":\"").append(status);
    appendScaled(output.append("\",\"location\":{\"lat\":"), latitude, 5);
    appendScaled(output.append(",\"lon\":"), longitude, 5);
    if (isSensor) {
      output.append("},\"sensor\":{\"id\":\"S-").append(HexFormat.of().toHexDigits(sensorId));
      appendScaled(output.append("\",\"temperature_c\":"), temperatureTenths, 1);
      output.append(",\"humidity_pct\":").append(random.nextInt(30, 90));
      appendScaled(
          output.append(",\"shock_g\":"), (int) Math.round(random.nextExponential() * 30), 2);
      output.append(",\"battery_pct\":").append(batteryPercentage);
      output.append(",\"door_open\":").append(random.nextInt(50) == 0);
      output.append("},\"speed_kmh\":").append(random.nextInt(100));
    } else {
      appendPadded(output.append("},\"depot\":\"DEP-"), random.nextInt(300), 3);
      appendScaled(output.append("\",\"weight_kg\":"), weightTenths, 1);
      output.append(",\"message\":\"").append(SUBJECTS.get(subjectIndex));
      output.append(' ').append(ACTIONS.get(actionIndex)).append(' ').append(random.nextInt(1, 60));
      output.append(" by operator ").append(random.nextInt(5_000)).append('"');
    }
  }
}
