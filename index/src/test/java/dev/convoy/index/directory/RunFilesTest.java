package dev.convoy.index.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RunFilesTest {
  /** A run of version 1 can have valid checksums and the terms of the wrong documents. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void discardsARunOfVersionOne(int version, boolean isKept, @TempDir Path directory)
      throws IOException {
    var trailer = new ByteWriter(1);
    trailer.writeVarLong(version);
    ShardSummary.writeAll(List.of(), trailer);
    trailer.writeVarLong(0);
    trailer.writeLong(TermRun.computeChecksum(trailer.array(), trailer.length(), 0));
    var footer = new ByteWriter(1);
    footer.writeLong(0);
    footer.writeLong(TermRun.computeChecksum(footer.array(), footer.length(), trailer.length()));
    trailer.writeBytes(footer.array(), 0, footer.length());
    Path file = Files.write(directory.resolve("1.terms"), trailer.toByteArray());

    List<TermRun> runs = new RunFiles(directory).openRuns();
    IOUtils.close(runs);

    assertThat(runs).hasSize(isKept ? 1 : 0);
    assertThat(Files.exists(file)).isEqualTo(isKept);
  }
}
