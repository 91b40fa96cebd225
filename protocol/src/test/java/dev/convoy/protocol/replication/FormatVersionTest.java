package dev.convoy.protocol.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ByteReader;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.protocol.replication.boot.BootRecord;
import dev.convoy.protocol.replication.message.Wire;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Intact bytes of an unknown version must not be taken for corruption. */
class FormatVersionTest {
  @Test
  void bootRecordIsReadableUpToTheLatestFeatureLevel() {
    var record = new BootRecord("uuid", "node", 3, Map.of(7L, 9L));
    assertThat(BootRecord.decode(record.encode(1))).isEqualTo(record);
    assertThat(BootRecord.decode(record.encode(FeatureLevel.LATEST.getNumber()))).isEqualTo(record);
    assertThatThrownBy(() -> BootRecord.decode(record.encode(FeatureLevel.LATEST.getNumber() + 1)))
        .isInstanceOf(UnsupportedFormatException.class);
  }

  @Test
  void logFrameOfALaterVersionIsRefused() {
    assertThatThrownBy(() -> new LogReplay(_ -> true).replay(new byte[] {2}))
        .isInstanceOf(UnsupportedFormatException.class);
  }

  @Test
  void replicationFrameOfALaterVersionIsRefused() {
    assertThatThrownBy(() -> Wire.Header.read(new ByteReader(new byte[] {3, 0, 0, 0, 0})))
        .isInstanceOf(UnsupportedFormatException.class);
  }
}
