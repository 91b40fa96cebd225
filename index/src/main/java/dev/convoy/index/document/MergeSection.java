package dev.convoy.index.document;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.Origin;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.FieldPath;
import dev.convoy.model.merge.OperationSet;
import java.util.ArrayList;
import java.util.List;

/**
 * What an operation stores for tail merges. A client's put or delete stores nothing, because its
 * origin is its position.
 */
public sealed interface MergeSection {
  /** Reads what {@link #writeTo} wrote: a type byte, then the content. */
  static MergeSection readFrom(ByteReader input) {
    int type = input.readByte();
    return switch (type) {
      case Update.TYPE -> {
        var paths = new ArrayList<FieldPath>();
        while (input.remaining() > 0) {
          paths.add(FieldPath.readFrom(input));
        }
        yield new Update(paths);
      }
      case Joined.TYPE -> new Joined(DocumentOrigins.readFrom(input), OperationSet.readFrom(input));
      case Marks.TYPE -> new Marks(HighWaterMarks.readFrom(input));
      case Reset.TYPE -> new Reset();
      case EventChange.TYPE -> new EventChange();
      case Replay.TYPE -> new Replay();
      case Versioned.TYPE ->
          new Versioned(
              input.readByte() != 0, input.remaining() > 0 ? Origin.readFrom(input) : Origin.NONE);
      default -> throw new CorruptDataException("unknown merge section type " + type);
    };
  }

  void writeTo(ByteWriter output);

  /** The operation is a client's update that set {@code paths}. */
  record Update(List<FieldPath> paths) implements MergeSection {
    private static final int TYPE = 0;

    @Override
    public void writeTo(ByteWriter output) {
      output.writeByte(TYPE);
      paths.forEach(path -> path.writeTo(output));
    }
  }

  /** A merge replaced the id's record by one with {@code origins} and {@code operations}. */
  record Joined(DocumentOrigins origins, OperationSet operations) implements MergeSection {
    private static final int TYPE = 1;

    @Override
    public void writeTo(ByteWriter output) {
      output.writeByte(TYPE);
      for (byte[] bytes : List.of(origins.toBytes(), operations.toBytes())) {
        output.writeBytes(bytes, 0, bytes.length);
      }
    }
  }

  /**
   * The dictionary is empty after this operation, which ends its record. The log can be compacted
   * up to there.
   */
  record Reset() implements MergeSection {
    private static final int TYPE = 3;

    @Override
    public void writeTo(ByteWriter output) {
      output.writeByte(TYPE);
    }
  }

  /** A client's update or delete in a backing index, which maintains the event's lifetime. */
  record EventChange() implements MergeSection {
    private static final int TYPE = 4;

    @Override
    public void writeTo(ByteWriter output) {
      output.writeByte(TYPE);
    }
  }

  /** A no-op for a create that repeated the stored source while a tail was outstanding. */
  record Replay() implements MergeSection {
    private static final int TYPE = 5;

    @Override
    public void writeTo(ByteWriter output) {
      output.writeByte(TYPE);
    }
  }

  /**
   * A client's put or delete whose version is an external one.
   *
   * @param firstPut see {@link DocumentOrigins#findFirstPut}
   */
  record Versioned(boolean allowsEqual, Origin firstPut) implements MergeSection {
    private static final int TYPE = 6;

    @Override
    public void writeTo(ByteWriter output) {
      output.writeByte(TYPE);
      output.writeByte(allowsEqual ? 1 : 0);
      if (!firstPut.equals(Origin.NONE)) {
        firstPut.writeTo(output);
      }
    }
  }

  /** A merge has joined every record of a log with {@code marks}. */
  record Marks(HighWaterMarks marks) implements MergeSection {
    private static final int TYPE = 2;

    @Override
    public void writeTo(ByteWriter output) {
      output.writeByte(TYPE);
      marks.writeTo(output);
    }
  }
}
