package dev.convoy.server.reconcile;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Three regions with one empty shard each. */
abstract class ThreeRegionTestCase {
  static final int ALL_RECORDS = Integer.MAX_VALUE;

  @TempDir Path directory;
  Region home;
  Region east;
  Region west;

  @BeforeEach
  void createRegions() throws IOException {
    home = new Region(directory, Region.SHARD_ID);
    east = new Region(directory, Region.SHARD_ID);
    west = new Region(directory, Region.SHARD_ID);
  }

  @AfterEach
  void closeRegions() throws IOException {
    IOUtils.close(home, east, west);
  }
}
