package dev.convoy.model.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.Origin;
import dev.convoy.model.SourceObject;
import dev.convoy.model.merge.RecordedOperation.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operations of an id in a plain index that a join can still need, in origin order.
 *
 * <p>Of each branch it keeps the first operation with the highest version, the last one of each
 * kind, and the updates with a path that no later one overwrites. These are maxima, so the union is
 * commutative, associative and idempotent. The <em>effective</em> operations, of which the document
 * consists, are the last put or delete that is not refused, and the updates after it. An earlier
 * operation keeps its values only while a refusal could make it effective again.
 */
public record OperationSet(List<RecordedOperation> operations) {
  public static final OperationSet EMPTY = new OperationSet(List.of());

  /**
   * The puts with an external version that keep their values. Each boot begins a branch, so a
   * record could otherwise carry a source for each boot since the last compaction.
   */
  private static final int MAX_EXTERNAL_PUTS = 4;

  /** Orders two copies of an operation. The greater one has the more exact kind, and values. */
  private static final Comparator<RecordedOperation> COPY_ORDER =
      Comparator.comparing((RecordedOperation operation) -> operation.kind() != Kind.DELETE)
          .thenComparing(operation -> operation.kind() == Kind.NOOP)
          .thenComparing(RecordedOperation::kind)
          .thenComparing(RecordedOperation::versionType)
          .thenComparing(RecordedOperation::values, ByteString.unsignedLexicographicalComparator());

  /** Reads the rest of {@code input}. */
  public static OperationSet readFrom(ByteReader input) {
    var operations = new ArrayList<RecordedOperation>();
    while (input.remaining() > 0) {
      operations.add(RecordedOperation.readFrom(input));
    }
    return operations.isEmpty() ? EMPTY : new OperationSet(operations);
  }

  /**
   * Returns the operations that {@code origins} name, for a record that stores no set. The last one
   * gets {@code version} unless it has an external one, and the others refuse no version.
   */
  static OperationSet deriveFrom(DocumentOrigins origins, long version) {
    var derived = new TreeMap<Origin, RecordedOperation>();
    derived.put(
        origins.getUnversionedDelete(), createUnknown(origins.getUnversionedDelete(), Kind.DELETE));
    ExternalVersion external = origins.findExternalVersion();
    if (external == null) {
      derived.put(
          origins.base(), createUnknown(origins.base(), origins.isPut() ? Kind.PUT : Kind.DELETE));
    } else {
      for (Origin origin : List.of(origins.findFirstPut(external), origins.base())) {
        derived.put(origin, RecordedOperation.createExternal(origin, origins.isPut(), external));
      }
    }
    boolean isUnchanged = external != null && origins.isPut() && version == external.value();
    origins.fields().keySet().stream()
        .collect(Collectors.groupingBy(origins.fields()::get))
        .forEach(
            (origin, paths) ->
                derived.put(
                    origin,
                    createUnknown(origin, isUnchanged ? Kind.NOOP : Kind.UPDATE).withPaths(paths)));
    derived.remove(Origin.NONE);
    if (!derived.isEmpty() && !derived.lastEntry().getValue().isExternal()) {
      derived.put(derived.lastKey(), derived.lastEntry().getValue().withVersion(version));
    }
    return new OperationSet(List.copyOf(derived.values()));
  }

  public byte[] toBytes() {
    var output = new ByteWriter(32 * operations.size());
    operations.forEach(operation -> operation.writeTo(output));
    return output.toByteArray();
  }

  public boolean isEmpty() {
    return operations.isEmpty();
  }

  public Stream<RecordedOperation> streamOperations() {
    return operations.stream();
  }

  public long countValueBytes() {
    return streamOperations().mapToLong(operation -> operation.values().size()).sum();
  }

  /** Returns the last put or delete that is not refused, or {@link Origin#NONE}. */
  public Origin findBase() {
    return operations.reversed().stream()
        .filter(operation -> !operation.isUpdate() && !operation.isRefused())
        .map(RecordedOperation::origin)
        .findFirst()
        .orElse(Origin.NONE);
  }

  /**
   * Returns whether the operation at {@code origin}, which has an external version, is refused. The
   * set may hold only a later one of its branch, whose version is not lower.
   */
  public boolean isRefused(Origin origin) {
    return streamOperations()
        .anyMatch(
            operation ->
                operation.isRefused()
                    && operation.origin().branch().equals(origin.branch())
                    && !origin.isAfter(operation.origin()));
  }

  /** Returns the effective operations that set values. */
  public List<RecordedOperation> listDocumentOperations() {
    Origin base = findBase();
    return streamOperations()
        .filter(operation -> operation.setsValues() && !base.isAfter(operation.origin()))
        .toList();
  }

  /** Returns whether the effective operations are those of {@code origins}. */
  boolean agreesWith(DocumentOrigins origins) {
    boolean isPut = false;
    Map<FieldPath, Origin> fields = new HashMap<>();
    for (RecordedOperation operation : listDocumentOperations()) {
      isPut |= operation.kind() == Kind.PUT;
      operation.paths().forEach(path -> fields.put(path, operation.origin()));
    }
    return findBase().equals(origins.base())
        && isPut == origins.isPut()
        && fields.equals(origins.fields());
  }

  /**
   * Returns this set after its log's next operation.
   *
   * @param source the document before {@code next}, which is read only if a refusal would need it
   */
  public OperationSet appendOperation(RecordedOperation next, Supplier<ByteString> source) {
    boolean hidesValues =
        next.isExternal()
            && listDocumentOperations().stream()
                .anyMatch(earlier -> !earlier.isExternal() || !earlier.hasSameBranch(next));
    return (hidesValues ? attachValues(source.get()) : this)
        .computeUnion(new OperationSet(List.of(next)))
        .limitExternalValues();
  }

  /**
   * Keeps the values of only the last {@link #MAX_EXTERNAL_PUTS} puts with an external version. A
   * join must first mark its refusals, since the put that stays in effect can precede any number.
   */
  public OperationSet limitExternalValues() {
    List<RecordedOperation> puts =
        streamOperations()
            .filter(operation -> operation.isExternal() && !operation.values().isEmpty())
            .toList();
    return puts.size() <= MAX_EXTERNAL_PUTS
        ? this
        : eraseValues(puts.subList(0, puts.size() - MAX_EXTERNAL_PUTS)::contains);
  }

  public OperationSet computeUnion(OperationSet other) {
    var byOrigin = new TreeMap<Origin, RecordedOperation>();
    Stream.concat(streamOperations(), other.streamOperations())
        .forEach(
            operation -> byOrigin.merge(operation.origin(), operation, OperationSet::mergeCopies));
    return pruneOperations(List.copyOf(byOrigin.values()));
  }

  public OperationSet markRefused(Collection<Origin> origins) {
    return mapOperations(
        operation -> origins.contains(operation.origin()), RecordedOperation::markRefused);
  }

  /** Gives the effective operations their values from {@code source}, the document. */
  public OperationSet attachValues(ByteString source) {
    List<RecordedOperation> effective = listDocumentOperations();
    if (effective.isEmpty() || source.isEmpty()) {
      return this;
    }
    SourceObject document =
        effective.getLast().isUpdate()
            ? SourceObject.parse(source.toByteArray())
            : new SourceObject();
    return mapOperations(
        operation ->
            operation.setsValues() && !effective.getFirst().origin().isAfter(operation.origin()),
        operation ->
            operation.withValues(
                operation.isUpdate() ? extractValues(document, operation.paths()) : source));
  }

  public OperationSet eraseValues(Predicate<RecordedOperation> isErased) {
    return mapOperations(isErased, operation -> operation.withValues(ByteString.EMPTY));
  }

  public OperationSet eraseValues() {
    return eraseValues(_ -> true);
  }

  private OperationSet mapOperations(
      Predicate<RecordedOperation> isSelected, UnaryOperator<RecordedOperation> change) {
    return new OperationSet(
        streamOperations()
            .map(operation -> isSelected.test(operation) ? change.apply(operation) : operation)
            .toList());
  }

  private static RecordedOperation createUnknown(Origin origin, Kind kind) {
    return RecordedOperation.createInternal(
        origin, kind, RecordedOperation.UNKNOWN_VERSION, List.of());
  }

  private static ByteString extractValues(SourceObject document, List<FieldPath> paths) {
    var values = new SourceObject();
    paths.forEach(path -> path.copyValue(document, values));
    return ByteString.copyFrom(values.toBytes());
  }

  /**
   * A derived copy has no version, or the highest one up to its origin. A path that one copy lacks
   * has been overwritten.
   */
  private static RecordedOperation mergeCopies(RecordedOperation first, RecordedOperation second) {
    boolean prefersFirst = COPY_ORDER.compare(first, second) >= 0;
    RecordedOperation copy = prefersFirst ? first : second;
    RecordedOperation other = prefersFirst ? second : first;
    if (copy.isExternal()) {
      return copy.isRefused() || other.isRefused() ? copy.markRefused() : copy;
    }
    if (copy.isUpdate() && other.isUpdate()) {
      Set<FieldPath> otherPaths = new HashSet<>(other.paths());
      copy =
          copy.withPaths(copy.paths().stream().filter(otherPaths::contains).toList())
              .withValues(copy.values().isEmpty() ? other.values() : copy.values());
    }
    return copy.withVersion(Math.max(copy.version(), other.version()));
  }

  private static OperationSet pruneOperations(List<RecordedOperation> sorted) {
    Set<Origin> highest = findHighestVersions(sorted);
    var kept = new ArrayList<RecordedOperation>();
    var laterPaths = new HashSet<FieldPath>();
    var laterInBranch = new ArrayList<RecordedOperation>();
    boolean precedesInternalBase = false;
    for (RecordedOperation candidate : sorted.reversed()) {
      laterInBranch.removeIf(later -> !later.hasSameBranch(candidate));
      boolean isLastOfKind =
          laterInBranch.stream()
              .noneMatch(
                  later ->
                      later.kind() == candidate.kind()
                          && later.isExternal() == candidate.isExternal());
      // A join that refuses an external version also refuses the earlier ones of its branch.
      boolean isObsolete =
          precedesInternalBase
              || (candidate.isExternal()
                  && laterInBranch.stream().anyMatch(RecordedOperation::isExternal));
      RecordedOperation operation =
          candidate.withPaths(
              isObsolete
                  ? List.of()
                  : candidate.paths().stream()
                      .filter(path -> !path.isOverwrittenBy(laterPaths))
                      .toList());
      if (isObsolete || !operation.setsValues()) {
        operation = operation.withValues(ByteString.EMPTY);
      }
      if (isLastOfKind || !operation.paths().isEmpty() || highest.contains(operation.origin())) {
        kept.add(operation);
      }
      if (isLastOfKind) {
        laterInBranch.add(operation);
      }
      laterPaths.addAll(operation.paths());
      precedesInternalBase |= !operation.isUpdate() && !operation.isExternal();
    }
    return new OperationSet(List.copyOf(kept.reversed()));
  }

  /** Returns the first operation with the highest version in each branch. */
  private static Set<Origin> findHighestVersions(List<RecordedOperation> sorted) {
    var origins = new HashSet<Origin>();
    @Nullable RecordedOperation highest = null;
    for (RecordedOperation operation : sorted) {
      if (highest != null && highest.hasSameBranch(operation)) {
        if (operation.version() <= highest.version()) {
          continue;
        }
        origins.remove(highest.origin());
      }
      highest = operation;
      origins.add(operation.origin());
    }
    return origins;
  }
}
