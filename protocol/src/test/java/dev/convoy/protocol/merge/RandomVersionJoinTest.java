package dev.convoy.protocol.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.convoy.model.Branch;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.Json;
import dev.convoy.model.Origin;
import dev.convoy.model.ShardId;
import dev.convoy.model.SourceObject;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.merge.FieldPath;
import dev.convoy.model.merge.RecordedOperation;
import dev.convoy.model.merge.RecordedOperation.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Joins the records of three leaders, each of which starts from any earlier state, and compares the
 * result with a replay of all their writes. Each value names the write that has set it.
 */
class RandomVersionJoinTest {
  private static final int SEED_COUNT = Integer.getInteger("convoy.seeds", 3_000);
  private static final int LEADER_COUNT = 3;
  private static final int MAX_VERSION = 6;

  /** An acknowledged write. {@code seen} are the marks of its leader before it. */
  private record Write(
      Origin origin,
      Kind kind,
      long version,
      @Nullable ExternalVersion external,
      String content,
      HighWaterMarks seen) {
    @Override
    public String toString() {
      return "%s %s %d %s %s seen=%s"
          .formatted(
              formatValue(origin),
              kind,
              version,
              external == null ? "" : external.allowsEqual() ? "external_gte" : "external",
              content,
              seen.getEnds().values());
    }
  }

  /** One copy of the id, and the sources of the conflict entries that its joins have written. */
  private record Holder(
      DocumentRecord record, long documentVersion, HighWaterMarks marks, String conflicts) {
    static final Holder EMPTY =
        new Holder(DocumentRecord.createAbsent("id"), 0, HighWaterMarks.EMPTY, "");

    Holder joinHolder(Holder other) {
      DocumentRecord offered = DocumentRecord.fromMessage(other.record.toMessage());
      DocumentRecord joined = VersionJoin.joinRecords(record, offered);
      return new Holder(
          joined,
          joined.source().equals(record.source()) ? documentVersion : joined.version(),
          marks.union(other.marks),
          conflicts
              + other.conflicts
              + formatConflicts(record, joined, other.marks)
              + formatConflicts(offered, joined, marks));
    }
  }

  @Test
  void joinIsCommutativeAssociativeAndIdempotent() {
    checkHistories(
        history -> {
          List<Holder> results = history.joinInAllOrders();
          DocumentRecord expected = results.getFirst().record;
          for (Holder result : results) {
            assertSameState(result.record, expected);
          }
          for (Holder earlier : history.states) {
            assertSameState(results.getFirst().joinHolder(earlier).record, expected);
            assertSameState(earlier.joinHolder(results.getFirst()).record, expected);
          }
        });
  }

  @Test
  void joinEqualsTheReplayInOriginOrder() {
    checkHistories(
        history -> {
          for (Holder result : history.joinInAllOrders()) {
            assertThat(parseSource(result.record.source())).isEqualTo(history.replayWrites());
            for (Write write : history.writes) {
              assertThat(result.record.accepts(new ExternalVersion(write.version, false)))
                  .isFalse();
            }
          }
        });
  }

  @Test
  void valueIsKeptOrHasAConflictEntryUnlessTheManualExcusesIt() {
    checkHistories(
        history -> {
          for (Holder result : history.joinInAllOrders()) {
            String kept = result.record.source().toStringUtf8() + result.conflicts;
            for (Write write : history.writes) {
              if ((write.kind == Kind.PUT || write.kind == Kind.UPDATE)
                  && !history.mayVanish(write)) {
                assertThat(kept).contains(formatValue(write.origin));
              }
            }
          }
        });
  }

  @Test
  void erasureInAHiddenIndexChangesNoLaterJoin() {
    checkHistories(
        history -> {
          DocumentRecord target = history.joinInAllOrders().getFirst().record;
          for (Holder hidden : history.states) {
            Origin last = hidden.record.origins().streamOrigins().reduce(Origin.NONE, Origin::max);
            if (hidden.record.isLive() && target.origins().lastDelete().isAfter(last)) {
              DocumentRecord tombstone = HiddenIndexErasure.createTombstone(hidden.record, last);
              assertThat(tombstone.countSourceBytes()).isZero();
              assertSameState(VersionJoin.joinRecords(target, tombstone), target);
            }
          }
        });
  }

  private static void checkHistories(Consumer<History> check) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var history = new History(new SplittableRandom(seed));
      try {
        check.accept(history);
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed %d: %s".formatted(seed, history.writes), failure);
      }
    }
  }

  private static void assertSameState(DocumentRecord actual, DocumentRecord expected) {
    assertThat(parseSource(actual.source())).isEqualTo(parseSource(expected.source()));
    assertThat(actual.origins().streamOrigins())
        .containsExactlyInAnyOrderElementsOf(expected.origins().streamOrigins().toList());
    assertThat(actual.version()).isEqualTo(expected.version());
  }

  private static String formatConflicts(
      DocumentRecord side, DocumentRecord joined, HighWaterMarks otherMarks) {
    return RecordJoin.listConflicts(new ShardId(1, 0), side, joined, otherMarks).stream()
        .map(conflict -> conflict.source().toStringUtf8())
        .collect(Collectors.joining());
  }

  private static JsonNode parseSource(ByteString source) {
    return Json.MAPPER.readTree(source.toByteArray());
  }

  private static String formatValue(Origin origin) {
    return "\"%d-%d\"".formatted(origin.branch().epoch(), origin.seqNo());
  }

  private static ByteString applyWrite(ByteString source, Write write) {
    if (write.kind == Kind.PUT || write.kind == Kind.DELETE || source.isEmpty()) {
      return ByteString.copyFromUtf8(write.content);
    }
    SourceObject document = SourceObject.parse(source.toByteArray());
    document.mergeFrom(SourceObject.parse(write.content.getBytes(UTF_8)));
    return ByteString.copyFrom(document.toBytes());
  }

  private static final class History {
    final List<Write> writes = new ArrayList<>();
    final List<Holder> states = new ArrayList<>(List.of(Holder.EMPTY));
    private final List<Holder> leaders = new ArrayList<>();
    private final SplittableRandom random;

    /** As in a topic, a version is either a put's or a delete's. A bit per version. */
    private final int deleteVersions;

    History(SplittableRandom random) {
      this.random = random;
      int mask = random.nextInt();
      deleteVersions = mask & random.nextInt();
      for (int epoch = 1; epoch <= LEADER_COUNT; epoch++) {
        Holder leader = states.get(random.nextInt(states.size()));
        for (int seqNo = 0, count = random.nextInt(6); seqNo < count; seqNo++) {
          if (!leaders.isEmpty() && random.nextInt(8) == 0) {
            leader = leader.joinHolder(leaders.get(random.nextInt(leaders.size())));
          }
          leader = writeRandomRequest(leader, new Origin(new Branch(epoch, 1), seqNo));
          states.add(leader);
        }
        leaders.add(leader);
      }
    }

    List<Holder> joinInAllOrders() {
      var results = new ArrayList<Holder>();
      for (int position = 0; position < LEADER_COUNT; position++) {
        Holder single = leaders.get(position);
        Holder first = leaders.get((position + 1) % LEADER_COUNT);
        Holder second = leaders.get((position + 2) % LEADER_COUNT);
        for (Holder pair : List.of(first.joinHolder(second), second.joinHolder(first))) {
          results.add(single.joinHolder(pair));
          results.add(pair.joinHolder(single));
        }
      }
      return results;
    }

    JsonNode replayWrites() {
      ByteString source = ByteString.EMPTY;
      for (Write write : writes) {
        source = isRefused(write) ? source : applyWrite(source, write);
      }
      return parseSource(source);
    }

    /** The exceptions of docs/tail-recovery.md. */
    boolean mayVanish(Write write) {
      return writes.stream()
          .filter(other -> !other.equals(write))
          .anyMatch(
              other -> {
                boolean isLater = other.origin.isAfter(write.origin);
                boolean isOrderedByVersion =
                    write.external != null
                        && (other.external != null
                            ? other.version >= write.version && (isLater || isRefused(write))
                            : other.kind == Kind.DELETE && other.version > write.version);
                return isOrderedByVersion
                    || (isLater
                        && other.kind == Kind.DELETE
                        && (!isRefused(other) || isReplacedAfter(write, other)))
                    || (other.seen.covers(write.origin)
                        && (!isRefused(other)
                            || !replayWrites().toString().contains(formatValue(write.origin)))
                        && overwrites(other, write));
              });
    }

    /**
     * A join can apply a delete, and a write that replaces the value too, before a third tail
     * refuses the delete.
     */
    private boolean isReplacedAfter(Write write, Write delete) {
      return writes.stream()
          .anyMatch(
              later ->
                  later.origin.isAfter(delete.origin)
                      && later.external == null
                      && overwrites(later, write));
    }

    private static boolean overwrites(Write later, Write earlier) {
      return later.kind == Kind.PUT
          || later.kind == Kind.DELETE
          || earlier.kind == Kind.PUT
          || later.content.charAt(2) == earlier.content.charAt(2);
    }

    private boolean isRefused(Write write) {
      ExternalVersion external = write.external;
      if (external == null) {
        return false;
      }
      List<Write> earlier = writes.subList(0, writes.indexOf(write));
      Stream<Write> sinceRepeatedPut =
          earlier.stream()
              .dropWhile(
                  other ->
                      other.external == null
                          || other.kind != Kind.PUT
                          || other.version != write.version);
      return earlier.stream().anyMatch(other -> !external.replaces(other.version))
          || sinceRepeatedPut.anyMatch(
              other ->
                  other.external == null
                      && other.kind != Kind.NOOP
                      && (other.kind != Kind.UPDATE
                          || !other.origin.branch().equals(write.origin.branch())));
    }

    private Holder writeRandomRequest(Holder leader, Origin origin) {
      Write write = sampleWrite(leader, origin);
      DocumentRecord current = leader.record;
      if (write.external != null && !current.accepts(write.external)) {
        return leader;
      }
      DocumentOrigins origins = current.origins();
      List<FieldPath> paths = List.of();
      if (write.external != null) {
        origins =
            origins.applyVersioned(
                origin,
                write.kind == Kind.PUT,
                write.external,
                origins.findFirstPut(write.external));
      } else if (write.kind == Kind.PUT || write.kind == Kind.DELETE) {
        origins =
            write.kind == Kind.PUT
                ? origins.applyPut(origin, EventVersion.NONE)
                : origins.applyDelete(origin);
      } else {
        paths = FieldPath.listPaths(SourceObject.parse(write.content.getBytes(UTF_8)));
        origins = origins.applyUpdate(origin, paths);
      }
      RecordedOperation operation =
          write.external == null
              ? RecordedOperation.createInternal(origin, write.kind, write.version, paths)
              : RecordedOperation.createExternal(origin, write.kind == Kind.PUT, write.external);
      writes.add(write);
      return new Holder(
          new DocumentRecord(
                  "id",
                  origins,
                  Math.max(current.version(), write.version),
                  applyWrite(current.source(), write))
              .withOperations(current.listOperations().appendOperation(operation, current::source)),
          write.version,
          leader.marks.raise(origin.branch(), origin.seqNo() + 1),
          leader.conflicts);
    }

    private Write sampleWrite(Holder leader, Origin origin) {
      String value = formatValue(origin);
      String put = "{\"a\":%s,\"b\":%s}".formatted(value, value);
      if (random.nextBoolean()) {
        var external =
            new ExternalVersion(random.nextInt(1, MAX_VERSION + 1), random.nextBoolean());
        boolean isDelete = ((deleteVersions >> external.value()) & 1) != 0;
        return new Write(
            origin,
            isDelete ? Kind.DELETE : Kind.PUT,
            external.value(),
            external,
            isDelete ? "" : put,
            leader.marks);
      }
      long version = leader.record.isLive() ? leader.documentVersion + 1 : 1;
      JsonNode current = parseSource(leader.record.source()).get("a");
      int choice = random.nextInt(current == null ? 5 : 6);
      String content =
          switch (choice) {
            case 0 -> put;
            case 1 -> "";
            case 2 -> "{\"a\":%s}".formatted(value);
            case 3 -> "{\"a\":{\"x\":%s}}".formatted(value);
            case 4 -> "{\"c\":%s}".formatted(value);
            default -> "{\"a\":%s}".formatted(current);
          };
      Kind kind =
          List.of(Kind.PUT, Kind.DELETE, Kind.UPDATE, Kind.UPDATE, Kind.UPDATE, Kind.NOOP)
              .get(choice);
      return new Write(
          origin, kind, kind == Kind.NOOP ? version - 1 : version, null, content, leader.marks);
    }
  }
}
