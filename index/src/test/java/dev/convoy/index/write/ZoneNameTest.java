package dev.convoy.index.write;

import static dev.convoy.index.write.InMemoryShard.toJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.mapping.DateFormat;
import dev.convoy.index.mapping.MappingRequestLimits;
import dev.convoy.model.Branch;
import dev.convoy.model.Json;
import dev.convoy.model.format.FeatureLevel;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ZoneNameTest {
  private static final DateFormat FORMAT = DateFormat.of("yyyy-MM-dd HH:mm [XXX ]z");
  private static final byte[] UNFIT_NAME = toJson("{'at':'2024-07-15 10:00 BST'}").getBytes(UTF_8);

  @ParameterizedTest
  @ValueSource(strings = {"BST", "IST", "MST", "AEDT", "EST", "CET", "EET", "WET"})
  void rejectsANameThatItsZoneDoesNotHaveAtThatTime(String name) {
    assertThat(FORMAT.canParse("2024-07-15 10:00 " + name)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Z", "UTC", "EDT", "CEST", "ET", "PT", "Europe/London", "+01:00 BST"})
  void acceptsOffsetsRegionsAndNamesThatFit(String name) {
    assertThat(FORMAT.canParse("2024-07-15 10:00 " + name)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"PDT,08:30", "PST,09:30", "PT,08:30", "EDT,05:30", "EST,06:30"})
  void nameSelectsTheOccurrenceOfARepeatedHour(String name, String expectedTime) {
    assertThat(Instant.ofEpochMilli(FORMAT.parseMillis("2024-11-03 01:30 " + name)))
        .isEqualTo("2024-11-03T" + expectedTime + ":00Z");
  }

  @Test
  void triesTheNextAlternativeIfTheNameDoesNotFit() {
    DateFormat format = DateFormat.of("yyyy-MM-dd HH:mm z||yyyy-MM-dd HH:mm 'BST'");
    long millis = format.parseMillis("2024-07-15 10:00 BST", ZoneId.of("Europe/London"), false);
    assertThat(Instant.ofEpochMilli(millis)).isEqualTo("2024-07-15T09:00:00Z");
  }

  @Test
  void repeatedHourLoggedBeforeTheLevelKeepsItsInstant() {
    byte[] source = toJson("{'at':'2024-11-03 01:30 PST'}").getBytes(UTF_8);
    InMemoryShard shard = openShard(false);
    long earlierSeqNo = shard.mergeDocument("a", source);
    shard.writer.setFeatureLevel(FeatureLevel.SAFETY_RULES);
    long laterSeqNo = shard.appendDocument(source);
    shard.restart(1);

    assertThat(shard.readValues(earlierSeqNo)).containsExactly("at=1730622600000");
    assertThat(shard.readValues(laterSeqNo)).containsExactly("at=1730626200000");
  }

  @Test
  void streamRejectsATimestampThatAReplayWouldReadDifferently() {
    var shard =
        new InMemoryShard(
            toJson(
                "{'properties':{'@timestamp':{'type':'date','format':'%s'}}}"
                    .formatted(FORMAT.getPattern())));
    shard.index = shard.index.toBuilder().setStream("events").build();
    shard.writer.enterBranch(new Branch(1, Branch.MIN_INCARNATION));
    shard.writer.setFeatureLevel(FeatureLevel.SAFETY_RULES);
    String source = toJson("{'@timestamp':'2024-11-03 01:30 PDT'}");

    assertThat(shard.appendDocument(source.getBytes(UTF_8))).isZero();
    assertThatThrownBy(() -> shard.appendDocument(source.replace("PDT", "PST").getBytes(UTF_8)))
        .hasMessageContaining("the zone name is ambiguous");
  }

  @ParameterizedTest
  @ValueSource(strings = {"z", "zzzz", "v", "vvvv"})
  void acceptsWhatItPrints(String zonePattern) {
    DateFormat format = DateFormat.of("MMMM d yyyy HH:mm " + zonePattern);
    for (String zone : List.of("UTC", "GMT", "America/Denver", "Europe/Berlin", "Asia/Tokyo")) {
      for (String instant : List.of("2024-01-15T10:00:00Z", "2024-07-15T10:00:00Z")) {
        long millis = Instant.parse(instant).toEpochMilli();
        assertThat(format.parseMillis(format.formatMillis(millis, ZoneId.of(zone))))
            .isEqualTo(millis);
      }
    }
  }

  @Test
  void valueLoggedBeforeTheLevelKeepsItsMeaning() {
    InMemoryShard shard = openShard(true);
    long earlierSeqNo = shard.mergeDocument("a", UNFIT_NAME);
    shard.writer.setFeatureLevel(FeatureLevel.SAFETY_RULES);
    long laterSeqNo = appendDate(shard);
    shard.restart(1);

    assertThat(shard.readValues(earlierSeqNo)).containsExactly("at=1721037600000");
    assertThat(shard.readValues(laterSeqNo)).isEmpty();
  }

  @Test
  void primaryRejectsTheDocument() {
    InMemoryShard shard = openShard(false);
    shard.writer.setFeatureLevel(FeatureLevel.SAFETY_RULES);
    assertThatThrownBy(() -> appendDate(shard)).hasMessageContaining("failed to parse field [at]");
  }

  @Test
  void acceptsEveryRegionId() {
    for (String zone : ZoneId.getAvailableZoneIds()) {
      if (zone.contains("/") && !zone.startsWith("SystemV")) {
        assertThat(FORMAT.canParse("2024-01-15 10:00 " + zone)).as(zone).isTrue();
        assertThat(FORMAT.canParse("2024-07-15 10:00 " + zone)).as(zone).isTrue();
      }
    }
  }

  /** A copy would index these an hour off, also under {@code ignore_malformed}. */
  @ParameterizedTest
  @CsvSource({
    "2024-07-15 10:00 EST,1721052000000",
    "2024-01-15 10:00 EDT,1705330800000",
    "2024-11-03 01:30 EST,1730611800000"
  })
  void clientCannotWriteAMisreadNameButAMergeKeepsItsMeaning(String date, long loggedMillis) {
    byte[] source = toJson("{'at':'%s'}".formatted(date)).getBytes(UTF_8);
    InMemoryShard shard = openShard(true);
    shard.writer.setFeatureLevel(FeatureLevel.LATEST);
    assertThatThrownBy(() -> shard.appendDocument(source)).hasMessageContaining("send an offset");

    shard.mergeDocument("a", source);
    shard.restart(1);
    assertThat(shard.readValues(0)).containsExactly("at=" + loggedMillis);
    assertThatThrownBy(() -> shard.appendDocument(source)).hasMessageContaining("send an offset");
  }

  @Test
  void misreadNullValueKeepsItsMeaningInAStoredMappingAndIsRefusedInANewOne() {
    String mapping =
        toJson(
            "{'properties':{'at':{'type':'date','format':'%s','null_value':'2024-07-15 10:00 EST'}}}"
                .formatted(FORMAT.getPattern()));
    var shard = new InMemoryShard(mapping);
    shard.writer.enterBranch(new Branch(1, Branch.MIN_INCARNATION));
    shard.writer.setFeatureLevel(FeatureLevel.LATEST);

    shard.appendDocument(toJson("{'at':null}").getBytes(UTF_8));

    assertThat(shard.readValues(0))
        .containsExactly("at=" + Instant.parse("2024-07-15T14:00:00Z").toEpochMilli());
    byte[] explicit = toJson("{'at':['2024-07-15 10:00 EST',null]}").getBytes(UTF_8);
    assertThatThrownBy(() -> shard.appendDocument(explicit)).hasMessageContaining("send an offset");
    assertThatThrownBy(() -> MappingRequestLimits.checkMapping(Json.MAPPER.readTree(mapping)))
        .hasMessageContaining("[null_value]");
    MappingRequestLimits.checkMapping(Json.MAPPER.readTree(mapping.replace("EST", "EDT")));
  }

  private static InMemoryShard openShard(boolean ignoreMalformed) {
    var shard =
        new InMemoryShard(
            toJson(
                "{'properties':{'at':{'type':'date','format':'%s','ignore_malformed':%s}}}"
                    .formatted(FORMAT.getPattern(), ignoreMalformed)));
    shard.writer.enterBranch(new Branch(1, Branch.MIN_INCARNATION));
    shard.writer.setFeatureLevel(FeatureLevel.BRANCHES);
    return shard;
  }

  private static long appendDate(InMemoryShard shard) {
    return shard.appendDocument(UNFIT_NAME);
  }
}
