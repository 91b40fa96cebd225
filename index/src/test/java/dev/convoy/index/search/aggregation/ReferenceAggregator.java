package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.search.aggregator.HashSample;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.aggregator.ValueSource;
import dev.convoy.index.search.common.FieldDefinitions;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.Values;
import dev.convoy.index.search.hit.HitDecorator;
import dev.convoy.index.search.hit.HitPlan;
import dev.convoy.index.search.hit.HitQueue;
import dev.convoy.index.search.hit.HitRequest;
import dev.convoy.index.search.query.QueryCompiler;
import dev.convoy.index.search.query.QuerySize;
import dev.convoy.index.search.query.SnapshotSearcher;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.util.Bits;

/**
 * The shard side of aggregations without batches, ordinals, metadata or passes: one bucket object
 * per key, filled document by document from Lucene's iterators. It writes the same wire format.
 */
public final class ReferenceAggregator {
  private final ShardContext shard;

  /** A matching document. */
  public record Match(LeafReaderContext leaf, int doc, float score) {}

  private ReferenceAggregator(ShardContext shard) {
    this.shard = shard;
  }

  /** Returns the live matches of {@code query} by Lucene's own evaluation. */
  public static List<Match> findMatches(SnapshotSearcher searcher, Query query) throws IOException {
    List<Match> matches = new ArrayList<>();
    for (LeafReaderContext leaf : searcher.getIndexReader().leaves()) {
      Scorer scorer = searcher.openScorerSupplier(query, true, leaf).get(Long.MAX_VALUE);
      DocIdSetIterator docs = scorer.iterator();
      Bits liveDocs = leaf.reader().getLiveDocs();
      for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
        if (liveDocs == null || liveDocs.get(doc)) {
          matches.add(new Match(leaf, doc, scorer.score()));
        }
      }
    }
    return matches;
  }

  /** {@code shard} supplies only the mapping and the searcher. */
  public static byte[] aggregateMatches(
      Aggregations aggregations, ShardContext shard, List<Match> matches) throws IOException {
    var output = new ByteWriter(1);
    new ReferenceAggregator(shard).writeBucket(aggregations, matches, output);
    return output.toByteArray();
  }

  /** Offers every match to a queue. */
  public static HitQueue collectHits(
      HitRequest request, HitPlan plan, ShardContext shard, List<Match> matches)
      throws IOException {
    var queue = new HitQueue(request);
    Map<LeafReaderContext, HitPlan.SegmentCollector> collectors = new HashMap<>();
    float[] score = new float[1];
    for (Match match : matches) {
      if (!collectors.containsKey(match.leaf)) {
        collectors.put(
            match.leaf,
            plan.openSegment(
                shard.getSearcher(), match.leaf.reader(), _ -> score[0], shard.getBudget()));
      }
      score[0] = match.score;
      collectors.get(match.leaf).collect(match.doc, queue);
    }
    return queue;
  }

  private void writeBucket(Aggregations aggregations, List<Match> matches, ByteWriter output)
      throws IOException {
    output.writeVarLong(matches.size());
    for (Aggregation aggregation : aggregations.listAggregations()) {
      switch (aggregation) {
        case TermsAggregation terms -> writeTerms(terms, matches, output);
        case HistogramAggregation histogram -> {
          FieldType type = histogram.source.getField(shard).type();
          var buckets =
              groupMatches(
                  histogram.source,
                  matches,
                  stored ->
                      List.of(histogram.intervals.findInterval(type.decodeDouble((Long) stored))));
          writeBuckets(histogram, buckets, output);
        }
        case RangeAggregation ranges -> writeRanges(ranges, matches, output);
        case FilterAggregation filter -> writeFilter(filter, matches, output);
        case CompositeAggregation composite -> writeComposite(composite, matches, output);
        case MultiTermsAggregation terms -> writeMultiTerms(terms, matches, output);
        case SummaryAggregation summaries -> {
          Summary summary = summaries.factory().get();
          for (Object stored : readAllValues(summaries.source(), matches)) {
            summary.addValue(summaries.source().getField(shard).type(), (Long) stored, 1);
          }
          summary.writeTo(output);
        }
        case StatisticsAggregation statistics ->
            writeStatistics(statistics.source, matches, output);
        case CardinalityAggregation cardinality -> writeHashes(cardinality, matches, output);
        case PercentilesAggregation percentiles ->
            writeDistribution(percentiles.source, matches, output);
        case TopHitsAggregation hits -> {
          output.writeVarLong(matches.size());
          collectHits(hits.request, hits.createPlan(shard.getLookup()), shard, matches)
              .fetchDocuments(
                  _ -> HitQueue.Source.create(shard.getSearcher(), HitDecorator.NONE),
                  shard.getBudget())
              .writeTo(output);
        }
        default -> throw new IllegalArgumentException("no reference for " + aggregation.getClass());
      }
    }
  }

  /** Returns stored numbers as longs, and terms as strings. */
  private List<Object> readValues(FieldSource field, Match match) throws IOException {
    ValueSource source = field.openValues(shard);
    List<Object> values = new ArrayList<>();
    if (source.type().isStoredAsTerm()) {
      SortedSetDocValues terms = match.leaf.reader().getSortedSetDocValues(source.field());
      for (int i = terms != null && terms.advanceExact(match.doc) ? terms.docValueCount() : 0;
          i > 0;
          i--) {
        values.add(terms.lookupOrd(terms.nextOrd()).utf8ToString());
      }
    } else {
      SortedNumericDocValues numbers =
          match.leaf.reader().getSortedNumericDocValues(source.field());
      for (int i = numbers != null && numbers.advanceExact(match.doc) ? numbers.docValueCount() : 0;
          i > 0;
          i--) {
        long stored = numbers.nextValue();
        values.add(
            source.convertsIntegers() ? FieldType.DOUBLE.encodeDouble((double) stored) : stored);
      }
    }
    Object missing = source.missingTerm() != null ? source.missingTerm() : source.missingNumber();
    return values.isEmpty() && missing != null ? List.of(missing) : values;
  }

  private List<Object> readAllValues(FieldSource source, List<Match> matches) throws IOException {
    List<Object> values = new ArrayList<>();
    for (Match match : matches) {
      values.addAll(readValues(source, match));
    }
    return values;
  }

  private Object decodeKey(FieldSource source, Object value) {
    FieldType type = source.getField(shard).type();
    return value instanceof String term
        ? Values.decodeTerm(type, term)
        : Values.decodeKey(type, (Long) value, /* hasUnsignedPeer= */ false);
  }

  private Map<Object, List<Match>> groupMatches(
      FieldSource source, List<Match> matches, Function<Object, List<?>> keys) throws IOException {
    Map<Object, List<Match>> buckets = new HashMap<>();
    for (Match match : matches) {
      readValues(source, match).stream()
          .flatMap(value -> keys.apply(value).stream())
          .distinct()
          .forEach(key -> buckets.computeIfAbsent(key, _ -> new ArrayList<>()).add(match));
    }
    return buckets;
  }

  private void writeBuckets(
      BucketAggregation aggregation, Map<Object, List<Match>> buckets, ByteWriter output)
      throws IOException {
    output.writeVarLong(0);
    output.writeVarLong(0);
    output.writeVarLong(buckets.size());
    for (Map.Entry<Object, List<Match>> bucket : buckets.entrySet()) {
      (bucket.getKey() instanceof List<?> tuple ? tuple : List.of(bucket.getKey()))
          .forEach(value -> Values.write(output, value));
      writeBucket(aggregation.children, bucket.getValue(), output);
    }
  }

  /** Writes all buckets that follow {@code after}, and leaves the page to the coordinator. */
  private void writeComposite(
      CompositeAggregation composite, List<Match> matches, ByteWriter output) throws IOException {
    Map<Object, List<Match>> buckets = new HashMap<>();
    for (Match match : matches) {
      List<List<Object>> tuples = List.of(List.of());
      for (CompositeSource source : composite.sources) {
        FieldType type = source.field.getField(shard).type();
        List<Object> keys = new ArrayList<>();
        for (Object value : readValues(source.field, match)) {
          keys.add(
              source.intervals == null
                  ? decodeKey(source.field, value)
                  : source.intervals.findInterval(type.decodeDouble((Long) value)));
        }
        if (keys.isEmpty() && source.missing != OrderedKeys.Missing.NOWHERE) {
          keys.add(null);
        }
        tuples = extendTuples(tuples, keys);
      }
      tuples.forEach(tuple -> buckets.computeIfAbsent(tuple, _ -> new ArrayList<>()).add(match));
    }
    if (!composite.after.isMissingNode()) {
      buckets.keySet().removeIf(tuple -> compareWithAfter(composite, (List<?>) tuple) <= 0);
    }
    writeBuckets(composite, buckets, output);
  }

  private int compareWithAfter(CompositeAggregation composite, List<?> tuple) {
    int order = 0;
    for (int i = 0; order == 0 && i < tuple.size(); i++) {
      CompositeSource source = composite.sources.get(i);
      Object key = tuple.get(i);
      order =
          source.compareValues(
              key == null || source.intervals == null ? key : source.intervals.getKey((Long) key),
              source.parseValue(shard, composite.after.get(source.name)));
    }
    return order;
  }

  /** Drops no bucket, so the request needs a {@code shard_size} above their number. */
  private void writeMultiTerms(MultiTermsAggregation terms, List<Match> matches, ByteWriter output)
      throws IOException {
    Map<Object, List<Match>> buckets = new HashMap<>();
    for (Match match : matches) {
      List<List<Object>> tuples = List.of(List.of());
      for (FieldSource source : terms.sources) {
        tuples =
            extendTuples(
                tuples,
                readValues(source, match).stream().map(value -> decodeKey(source, value)).toList());
      }
      tuples.forEach(tuple -> buckets.computeIfAbsent(tuple, _ -> new ArrayList<>()).add(match));
    }
    writeBuckets(terms, buckets, output);
  }

  private static List<List<Object>> extendTuples(List<List<Object>> tuples, List<Object> values) {
    return tuples.stream()
        .flatMap(
            tuple ->
                values.stream()
                    .distinct()
                    .map(value -> Stream.concat(tuple.stream(), Stream.of(value)).toList()))
        .toList();
  }

  /** Orders the buckets as the coordinator does, and keeps the first ones. */
  private void writeTerms(TermsAggregation terms, List<Match> matches, ByteWriter output)
      throws IOException {
    var groups =
        groupMatches(terms.source, matches, value -> List.of(decodeKey(terms.source, value)));
    if (terms.ranking.minDocumentCount == 0) {
      readAllValues(terms.source, findMatches(shard.getSearcher(), MatchAllDocsQuery.INSTANCE))
          .forEach(value -> groups.putIfAbsent(decodeKey(terms.source, value), List.of()));
    }
    var context =
        new RenderContext(
            new JsonOutput(1),
            new RenderedFields(new FieldDefinitions(), null),
            shard.getBudget(),
            false);
    List<Map.Entry<Object, Bucket>> buckets = new ArrayList<>();
    Map<Object, byte[]> results = new HashMap<>();
    for (Map.Entry<Object, List<Match>> group : groups.entrySet()) {
      results.put(group.getKey(), aggregateMatches(terms.children, shard, group.getValue()));
      Bucket bucket = terms.children.createEmptyBucket();
      bucket.mergeFrom(new ByteReader(results.get(group.getKey())), context);
      buckets.add(Map.entry(group.getKey(), bucket));
    }
    buckets.sort(terms.ranking.order);
    int keptCount = Math.min(terms.ranking.shardSize, buckets.size());
    LongSummaryStatistics dropped =
        buckets.stream()
            .skip(keptCount)
            .mapToLong(bucket -> bucket.getValue().getDocumentCount())
            .summaryStatistics();
    boolean isExact =
        terms.ranking.criteria.getFirst().isKey() && terms.ranking.minDocumentCount <= 1;
    output.writeVarLong(dropped.getSum());
    output.writeVarLong(isExact ? 0 : Math.max(0, dropped.getMax()));
    output.writeVarLong(keptCount);
    for (Map.Entry<Object, Bucket> bucket : buckets.subList(0, keptCount)) {
      Values.write(output, bucket.getKey());
      output.writeBytes(results.get(bucket.getKey()), 0, results.get(bucket.getKey()).length);
    }
  }

  private void writeRanges(RangeAggregation aggregation, List<Match> matches, ByteWriter output)
      throws IOException {
    MappedField field = aggregation.source.getField(shard);
    List<RangeAggregation.Range> ranges = aggregation.resolveRanges(field);
    var buckets =
        groupMatches(
            aggregation.source,
            matches,
            stored ->
                ranges.stream()
                    .filter(
                        range ->
                            range.from().isReachedBy(field.type(), (Long) stored)
                                && !range.to().isReachedBy(field.type(), (Long) stored))
                    .map(RangeAggregation.Range::index)
                    .toList());
    if (aggregation.readsUnmatchedDocuments()) {
      ranges.forEach(range -> buckets.putIfAbsent(range.index(), List.of()));
    }
    writeBuckets(aggregation, buckets, output);
  }

  private void writeFilter(FilterAggregation filter, List<Match> matches, ByteWriter output)
      throws IOException {
    Query query =
        QueryCompiler.compile(filter.query, shard.getLookup(), filter.nowMillis, new QuerySize());
    List<Match> selected = new ArrayList<>();
    Map<LeafReaderContext, DocIdSetIterator> iterators = new HashMap<>();
    for (Match match : matches) {
      if (!iterators.containsKey(match.leaf)) {
        iterators.put(
            match.leaf,
            shard.getSearcher().openScorerSupplier(query, false, match.leaf).get(0).iterator());
      }
      DocIdSetIterator docs = iterators.get(match.leaf);
      if ((docs.docID() < match.doc ? docs.advance(match.doc) : docs.docID()) == match.doc) {
        selected.add(match);
      }
    }
    writeBuckets(
        filter,
        selected.isEmpty() && !filter.readsUnmatchedDocuments() ? Map.of() : Map.of(0L, selected),
        output);
  }

  private double[] readNumbers(FieldSource source, List<Match> matches) throws IOException {
    FieldType type = source.getField(shard).type();
    return readAllValues(source, matches).stream()
        .mapToDouble(value -> value instanceof Long stored ? type.decodeDouble(stored) : 0)
        .toArray();
  }

  private void writeStatistics(FieldSource source, List<Match> matches, ByteWriter output)
      throws IOException {
    double[] numbers = readNumbers(source, matches);
    output.writeVarLong(numbers.length);
    Values.writeDouble(output, Arrays.stream(numbers).min().orElse(Double.POSITIVE_INFINITY));
    Values.writeDouble(output, Arrays.stream(numbers).max().orElse(Double.NEGATIVE_INFINITY));
    Values.writeDouble(output, 0);
    Values.writeDouble(output, 0);
    output.writeString(
        Arrays.stream(numbers)
            .mapToObj(BigDecimal::new)
            .reduce(BigDecimal.ZERO, BigDecimal::add)
            .toString());
  }

  private void writeHashes(
      CardinalityAggregation aggregation, List<Match> matches, ByteWriter output)
      throws IOException {
    Set<Long> hashes = new HashSet<>();
    for (Object value : readAllValues(aggregation.source, matches)) {
      hashes.add(HashSample.computeHash(decodeKey(aggregation.source, value), new ByteWriter(1)));
    }
    int zeroBitCount = 0;
    while (hashes.size() > aggregation.capacity) {
      int minCount = ++zeroBitCount;
      hashes.removeIf(hash -> Long.numberOfTrailingZeros(hash) < minCount);
    }
    output.writeVarLong(zeroBitCount);
    output.writeVarLong(hashes.size());
    hashes.forEach(output::writeLong);
  }

  private void writeDistribution(FieldSource source, List<Match> matches, ByteWriter output)
      throws IOException {
    Map<Long, Long> counts = new HashMap<>();
    Arrays.stream(readNumbers(source, matches))
        .forEach(number -> counts.merge(Double.doubleToLongBits(number), 1L, Long::sum));
    int droppedBitCount = 0;
    while (counts.size() > 8_192) {
      long mask = -1L << ++droppedBitCount;
      Map<Long, Long> previous = new HashMap<>(counts);
      counts.clear();
      previous.forEach((bits, count) -> counts.merge(bits & mask, count, Long::sum));
    }
    output.writeVarLong(droppedBitCount);
    output.writeVarLong(counts.size());
    counts.forEach(
        (bits, count) -> {
          output.writeLong(bits);
          output.writeVarLong(count);
        });
  }
}
