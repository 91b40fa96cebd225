package dev.convoy.index.engine;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.RandomLog.ExpectedDocument;
import dev.convoy.index.mapping.Analyzers;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowCodecReaderWrapper;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.search.WildcardQuery;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;

/** Compares a snapshot with an index that Lucene's {@code IndexWriter} builds from the model. */
final class LuceneOracle {
  private LuceneOracle() {}

  static void assertMatchesModel(ShardIndex engine, RandomLog log) throws IOException {
    try (ShardSnapshot snapshot = engine.acquireSnapshot()) {
      assertMatchesModel(snapshot, log.getLiveDocuments(), log.getUsedIds());
    }
    assertThat(engine.getStatistics().documentCount()).isEqualTo(log.getLiveDocuments().size());
  }

  static void assertMatchesModel(
      ShardSnapshot snapshot, Map<String, ExpectedDocument> documents, List<String> ids)
      throws IOException {
    for (String id : ids) {
      ExpectedDocument expected = documents.get(id);
      assertThat(snapshot.findSeqNo(id))
          .as(id)
          .isEqualTo(expected == null ? -1 : expected.stored().seqNo());
      if (expected != null) {
        assertThat(describeDocument(snapshot.readDocument(expected.stored().seqNo())))
            .isEqualTo(describeDocument(expected.stored()));
      }
    }
    for (LeafReaderContext leaf : snapshot.getReader().leaves()) {
      checkLeaf(SlowCodecReaderWrapper.wrap(leaf.reader()));
    }
    try (var directory = new ByteBuffersDirectory();
        var analyzer = new MappedAnalyzer();
        var writer = new IndexWriter(directory, new IndexWriterConfig(analyzer))) {
      for (ExpectedDocument document : documents.values()) {
        writer.addDocument(createDocument(document));
      }
      try (DirectoryReader expected = DirectoryReader.open(writer)) {
        assertThat(listFacts(snapshot.getReader())).isEqualTo(listFacts(expected));
        for (Query query : createQueries()) {
          assertThat(findMatches(snapshot.getReader(), query))
              .as("%s", query)
              .isEqualTo(findMatches(expected, query));
        }
      }
    }
  }

  private static List<Object> describeDocument(ShardSnapshot.StoredDocument document) {
    return List.of(
        document.id(),
        document.seqNo(),
        document.primaryTerm(),
        document.version(),
        new String(document.source(), StandardCharsets.UTF_8));
  }

  private static void checkLeaf(CodecReader reader) throws IOException {
    CheckIndex.testLiveDocs(reader, null, true);
    CheckIndex.testFieldInfos(reader, null, true);
    CheckIndex.testFieldNorms(reader, null, true);
    CheckIndex.testPostings(reader, null, false, CheckIndex.Level.MAX_VALUE, true);
    CheckIndex.testDocValues(reader, null, true);
    CheckIndex.testPoints(reader, null, true);
    CheckIndex.testSort(reader, reader.getMetaData().sort(), null, true);
  }

  private static Document createDocument(ExpectedDocument source) {
    var document = new Document();
    document.add(
        NumericDocValuesField.indexedField(ShardSnapshot.SEQ_NO_FIELD, source.stored().seqNo()));
    source
        .fields()
        .forEach((name, values) -> values.forEach(value -> addValue(document, name, value)));
    return document;
  }

  private static void addValue(Document document, String name, Object value) {
    if (value instanceof Long number) {
      document.add(SortedNumericDocValuesField.indexedField(name, number));
    } else if (value instanceof Map<?, ?> point) {
      document.add(new LatLonPoint(name, (Double) point.get("lat"), (Double) point.get("lon")));
      document.add(
          new LatLonDocValuesField(name, (Double) point.get("lat"), (Double) point.get("lon")));
    } else if (name.equals("text") || name.equals("prose")) {
      document.add(new TextField(name, (String) value, Field.Store.NO));
    } else {
      document.add(new KeywordField(name, (String) value, Field.Store.NO));
    }
  }

  private static List<Query> createQueries() {
    Query numberRange =
        SortedNumericDocValuesField.newSlowRangeQuery("number", -5_000_000, 9_000_000);
    return List.of(
        numberRange,
        SortedNumericDocValuesField.newSlowRangeQuery(
            "@timestamp", 1_800_000_000_100L, 1_800_000_000_600L),
        SortedNumericDocValuesField.newSlowRangeQuery("rare", Long.MIN_VALUE, 0),
        new BooleanQuery.Builder()
            .add(new TermQuery(new Term("tag", "tag0")), BooleanClause.Occur.FILTER)
            .add(new TermQuery(new Term("text", "dock")), BooleanClause.Occur.MUST)
            .add(numberRange, BooleanClause.Occur.FILTER)
            .build(),
        new PhraseQuery("text", "the", "dock"),
        new PrefixQuery(new Term("key", "a1")),
        new WildcardQuery(new Term("key", "*/?7*")),
        TermRangeQuery.newStringRange("key", "5", "b", true, false),
        new FieldExistsQuery("text"),
        new FieldExistsQuery("key"));
  }

  private static List<Object> findMatches(IndexReader reader, Query query) throws IOException {
    var sort = new Sort(new SortField(ShardSnapshot.SEQ_NO_FIELD, SortField.Type.LONG));
    return Arrays.stream(
            new IndexSearcher(reader).search(query, reader.maxDoc() + 1, sort).scoreDocs)
        .map(hit -> ((FieldDoc) hit).fields[0])
        .toList();
  }

  /** Describes every posting, norm and doc value of each live document, by sequence number. */
  private static Map<Long, List<String>> listFacts(IndexReader reader) throws IOException {
    var facts = new TreeMap<Long, List<String>>();
    for (LeafReaderContext context : reader.leaves()) {
      LeafReader leaf = context.reader();
      var leafFacts = new ArrayList<List<String>>();
      NumericDocValues seqNos = leaf.getNumericDocValues(ShardSnapshot.SEQ_NO_FIELD);
      while (seqNos.nextDoc() != NO_MORE_DOCS) {
        leafFacts.add(new ArrayList<>());
        if (leaf.getLiveDocs() == null || leaf.getLiveDocs().get(seqNos.docID())) {
          assertThat(facts.put(seqNos.longValue(), leafFacts.getLast())).isNull();
        }
      }
      for (String field :
          List.of("@timestamp", "tag", "key", "number", "rare", "text", "prose", "location")) {
        addPostings(leaf, field, leafFacts);
        addDocValues(leaf, field, leafFacts);
      }
      assertPointsMatchDocValues(leaf);
    }
    return facts;
  }

  private static void assertPointsMatchDocValues(LeafReader leaf) throws IOException {
    if (leaf.getPointValues("location") != null) {
      assertThat(findMatches(leaf, LatLonPoint.newBoxQuery("location", -50, 60, -100, 120)))
          .isEqualTo(
              findMatches(
                  leaf, LatLonDocValuesField.newSlowBoxQuery("location", -50, 60, -100, 120)));
      assertThat(findMatches(leaf, LatLonPoint.newDistanceQuery("location", 10, 175, 3e6)))
          .isEqualTo(
              findMatches(
                  leaf, LatLonDocValuesField.newSlowDistanceQuery("location", 10, 175, 3e6)));
    }
  }

  private static void addPostings(LeafReader leaf, String field, List<List<String>> facts)
      throws IOException {
    TermsEnum terms = Terms.getTerms(leaf, field).iterator();
    for (BytesRef term = terms.next(); term != null; term = terms.next()) {
      PostingsEnum postings = terms.postings(null, PostingsEnum.POSITIONS);
      while (postings.nextDoc() != NO_MORE_DOCS) {
        for (int index = 0; index < postings.freq(); index++) {
          facts
              .get(postings.docID())
              .add(field + ":" + term.utf8ToString() + "@" + postings.nextPosition());
        }
      }
    }
  }

  private static void addDocValues(LeafReader leaf, String field, List<List<String>> facts)
      throws IOException {
    NumericDocValues norms = leaf.getNormValues(field);
    SortedNumericDocValues numbers =
        norms != null ? DocValues.singleton(norms) : leaf.getSortedNumericDocValues(field);
    while (numbers != null && numbers.nextDoc() != NO_MORE_DOCS) {
      for (int index = 0; index < numbers.docValueCount(); index++) {
        facts.get(numbers.docID()).add(field + "=" + numbers.nextValue());
      }
    }
    SortedSetDocValues keywords = leaf.getSortedSetDocValues(field);
    while (keywords != null && keywords.nextDoc() != NO_MORE_DOCS) {
      for (int index = 0; index < keywords.docValueCount(); index++) {
        facts
            .get(keywords.docID())
            .add(field + "=" + keywords.lookupOrd(keywords.nextOrd()).utf8ToString());
      }
    }
  }

  private static final class MappedAnalyzer extends AnalyzerWrapper {
    MappedAnalyzer() {
      super(PER_FIELD_REUSE_STRATEGY);
    }

    @Override
    protected Analyzer getWrappedAnalyzer(String field) {
      return Analyzers.getByName(field.equals("prose") ? "english" : Analyzers.STANDARD);
    }

    @Override
    public int getPositionIncrementGap(String field) {
      return Analyzers.POSITION_INCREMENT_GAP;
    }
  }
}
