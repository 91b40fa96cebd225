package dev.convoy.model;

import java.io.InputStream;
import java.io.Reader;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Bounds the member names that parsers leave behind. Jackson's shared tables keep thousands of
 * names of any length, and without those tables its parsers report no byte offsets.
 *
 * <p>Only short inputs share tables, which are replaced once they have grown often. Thread-safe.
 */
@SuppressWarnings("serial") // Never serialized.
public final class BoundedNamesJsonFactory extends JsonFactory {
  /** A longer input learns its names again, which costs little beside parsing it. */
  static final int MAX_SHARING_LENGTH = 4 << 10;

  static final int MAX_GROWTH_COUNT = 2_000;

  private volatile NameTables sharedTables = new NameTables(this);

  /** Parses and generates as {@code configuration} does. */
  public BoundedNamesJsonFactory(JsonFactory configuration) {
    super(configuration);
  }

  @Override
  public JsonParser createParser(ObjectReadContext context, byte[] data, int offset, int length) {
    return selectTables(length).createParser(context, data, offset, length);
  }

  @Override
  public JsonParser createParser(ObjectReadContext context, char[] data, int offset, int length) {
    return selectTables(length).createParser(context, data, offset, length);
  }

  @Override
  public JsonParser createParser(ObjectReadContext context, String content) {
    return selectTables(content.length()).createParser(context, content);
  }

  @Override
  public JsonParser createParser(ObjectReadContext context, InputStream input) {
    return new NameTables(this).createParser(context, input);
  }

  @Override
  public JsonParser createParser(ObjectReadContext context, Reader input) {
    return new NameTables(this).createParser(context, input);
  }

  int countSharedNames() {
    return sharedTables.countNames();
  }

  private NameTables selectTables(int inputLength) {
    if (inputLength > MAX_SHARING_LENGTH) {
      return new NameTables(this);
    }
    if (sharedTables.recordGrowth() > MAX_GROWTH_COUNT) {
      sharedTables = new NameTables(this);
    }
    return sharedTables;
  }

  /** A plain factory. Its counts are racy, which only delays or hastens its replacement. */
  private static final class NameTables extends JsonFactory {
    private int lastNameCount;
    private int growthCount;

    NameTables(JsonFactory configuration) {
      super(configuration);
    }

    int countNames() {
      return _byteSymbolCanonicalizer.size() + _rootCharSymbols.size();
    }

    /** Returns how often parsers have added names. It writes nothing while they add none. */
    int recordGrowth() {
      int nameCount = countNames();
      if (nameCount != lastNameCount) {
        lastNameCount = nameCount;
        growthCount++;
      }
      return growthCount;
    }
  }
}
