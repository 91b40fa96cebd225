package dev.convoy.index.engine.column;

import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.ByteVectorValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.LeafMetaData;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.StoredFieldVisitor;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.TermVectors;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.search.AcceptDocs;
import org.apache.lucene.search.KnnCollector;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;

/**
 * Presents a {@link ColumnSet} to Lucene's queries. It owns no resources, has no cache key, and has
 * no stored fields, term vectors or vectors.
 */
public final class ColumnLeafReader extends LeafReader {
  private static final LeafMetaData UNSORTED = createMetaData(null);
  private static final LeafMetaData SORTED =
      createMetaData(
          new Sort(
              new SortedNumericSortField(ColumnSet.TIMESTAMP_FIELD, SortField.Type.LONG, true)));

  private final ColumnSet columns;
  private final int maxDoc;
  private final @Nullable LiveBits liveDocs;
  private final int deletedCount;
  private final Set<String> hiddenFields;

  public ColumnLeafReader(ColumnSet columns, @Nullable LiveBits liveDocs, int deletedCount) {
    this(columns, liveDocs, deletedCount, Set.of());
  }

  /** No live document may have a value in {@code hiddenFields}. */
  public ColumnLeafReader(
      ColumnSet columns, @Nullable LiveBits liveDocs, int deletedCount, Set<String> hiddenFields) {
    this.hiddenFields = hiddenFields;
    this.columns = columns;
    this.maxDoc = columns.getDocumentCount();
    this.liveDocs = liveDocs;
    this.deletedCount = deletedCount;
  }

  /** Returns the columns, hidden ones included. */
  public ColumnSet getColumns() {
    return columns;
  }

  /** Returns a column that is not hidden, for callers that bypass Lucene's iterators. */
  public @Nullable Column findColumn(String field) {
    return hiddenFields.contains(field) ? null : columns.findColumn(field);
  }

  @Override
  public @Nullable Terms terms(String field) {
    Column column = findColumn(field);
    if (column == null
        || column.terms() == null
        || column.terms().getStatistics().termCount() == 0) {
      return null;
    }
    return new ColumnTerms(column.terms(), column.type() == ColumnType.TEXT);
  }

  @Override
  public @Nullable NumericDocValues getNumericDocValues(String field) {
    return openSingleNumber(field, ColumnType.SEQ_NO);
  }

  @Override
  public @Nullable NumericDocValues getNormValues(String field) {
    return openSingleNumber(field, ColumnType.TEXT);
  }

  @Override
  public @Nullable SortedNumericDocValues getSortedNumericDocValues(String field) {
    Column column = findColumn(field);
    if (column == null || getDocValuesType(column) != DocValuesType.SORTED_NUMERIC) {
      return null;
    }
    return column.documents().isSingleValued()
        ? DocValues.singleton(new ColumnDocValues.SingleNumber(column))
        : new ColumnDocValues.MultipleNumbers(column);
  }

  @Override
  public @Nullable SortedSetDocValues getSortedSetDocValues(String field) {
    Column column = findColumn(field);
    if (column == null || column.type() != ColumnType.KEYWORD) {
      return null;
    }
    InvertedIndex terms = Objects.requireNonNull(column.terms());
    return column.documents().isSingleValued()
        ? DocValues.singleton(new ColumnDocValues.SingleTerm(column, terms))
        : new ColumnDocValues.MultipleTerms(column, terms);
  }

  @Override
  public @Nullable DocValuesSkipper getDocValuesSkipper(String field) {
    Column column = findColumn(field);
    return column == null || column.bounds() == null
        ? null
        : new BoundsSkipper(column.bounds(), column.documents().documentCount(), maxDoc);
  }

  @Override
  public @Nullable PointValues getPointValues(String field) {
    Column column = findColumn(field);
    return column == null ? null : column.points();
  }

  @Override
  public FieldInfos getFieldInfos() {
    return new LazyFieldInfos(listFields(), this::createFieldInfo);
  }

  @Override
  public LeafMetaData getMetaData() {
    return columns.isSortedByTimestamp() ? SORTED : UNSORTED;
  }

  @Override
  public @Nullable LiveBits getLiveDocs() {
    return liveDocs;
  }

  @Override
  public int numDocs() {
    return maxDoc - deletedCount;
  }

  @Override
  public int maxDoc() {
    return maxDoc;
  }

  /** Opening a column verifies its checksums. */
  @Override
  public void checkIntegrity() {
    columns.preloadColumns();
  }

  @Override
  public StoredFields storedFields() {
    return new StoredFields() {
      @Override
      public void document(int document, StoredFieldVisitor visitor) {}
    };
  }

  @Override
  public TermVectors termVectors() {
    return TermVectors.EMPTY;
  }

  @Override
  public @Nullable BinaryDocValues getBinaryDocValues(String field) {
    return null;
  }

  @Override
  public @Nullable SortedDocValues getSortedDocValues(String field) {
    return null;
  }

  @Override
  public @Nullable FloatVectorValues getFloatVectorValues(String field) {
    return null;
  }

  @Override
  public @Nullable ByteVectorValues getByteVectorValues(String field) {
    return null;
  }

  @Override
  public void searchNearestVectors(
      String field, float[] target, KnnCollector collector, AcceptDocs acceptDocs) {}

  @Override
  public void searchNearestVectors(
      String field, byte[] target, KnnCollector collector, AcceptDocs acceptDocs) {}

  @Override
  public @Nullable CacheHelper getCoreCacheHelper() {
    return null;
  }

  @Override
  public @Nullable CacheHelper getReaderCacheHelper() {
    return null;
  }

  @Override
  protected void doClose() {}

  private List<String> listFields() {
    return hiddenFields.isEmpty()
        ? columns.listFields()
        : columns.listFields().stream().filter(field -> !hiddenFields.contains(field)).toList();
  }

  private @Nullable NumericDocValues openSingleNumber(String field, ColumnType type) {
    Column column = findColumn(field);
    return column == null || column.type() != type
        ? null
        : new ColumnDocValues.SingleNumber(column);
  }

  private FieldInfo createFieldInfo(String field, int number) {
    Column column = Objects.requireNonNull(findColumn(field));
    int dimensionCount = column.points() == null ? 0 : 2;
    IndexOptions indexOptions =
        switch (column.type()) {
          case KEYWORD -> IndexOptions.DOCS;
          case TEXT -> IndexOptions.DOCS_AND_FREQS_AND_POSITIONS;
          case NUMERIC, INTEGRAL, SEQ_NO, GEO_POINT -> IndexOptions.NONE;
        };
    return new FieldInfo(
        field,
        number,
        false,
        column.type() == ColumnType.KEYWORD,
        false,
        indexOptions,
        getDocValuesType(column),
        column.bounds() == null ? DocValuesSkipIndexType.NONE : DocValuesSkipIndexType.RANGE,
        -1,
        new HashMap<>(),
        dimensionCount,
        dimensionCount,
        dimensionCount == 0 ? 0 : Integer.BYTES,
        0,
        VectorEncoding.FLOAT32,
        VectorSimilarityFunction.EUCLIDEAN,
        false,
        false);
  }

  private static DocValuesType getDocValuesType(Column column) {
    return switch (column.type()) {
      case NUMERIC, INTEGRAL, GEO_POINT -> DocValuesType.SORTED_NUMERIC;
      case SEQ_NO -> DocValuesType.NUMERIC;
      case KEYWORD -> DocValuesType.SORTED_SET;
      case TEXT -> DocValuesType.NONE;
    };
  }

  private static LeafMetaData createMetaData(@Nullable Sort sort) {
    return new LeafMetaData(Version.LATEST.major, Version.LATEST, sort, false);
  }
}
