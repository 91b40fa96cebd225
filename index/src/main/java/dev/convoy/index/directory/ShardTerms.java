package dev.convoy.index.directory;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.mapping.Conversion;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Reads the keyword values and explicit ids of a shard's live documents. */
final class ShardTerms {
  private ShardTerms() {}

  /** Passes each term's count in each segment to {@code builder}, and returns the summary. */
  static ShardSummary scanShard(ShardSnapshot snapshot, long key, long copyId, RunBuilder builder)
      throws IOException {
    ShardSnapshot.LoggedMapping mapping = snapshot.getMapping();
    var covered = new ArrayList<>(List.of(ColumnSet.ID_FIELD));
    var uncovered = new HashSet<String>();
    Mapping parsedMapping = Mapping.parse(mapping == null ? "" : mapping.json());
    parsedMapping.listDisabledObjectNames().forEach(name -> uncovered.add(name + "."));
    for (MappedField field : parsedMapping.listFields()) {
      (field.type() == FieldType.KEYWORD && field.indexed() && field.isVerbatim()
              ? covered
              : uncovered)
          .add(field.name());
      if (field.conversion() instanceof Conversion.Flattened) {
        uncovered.add(field.name() + ".");
      }
    }
    var multiValued = new HashSet<String>();
    long minTimestamp = Long.MAX_VALUE;
    long maxTimestamp = Long.MIN_VALUE;
    for (LeafReaderContext leaf : snapshot.getReader().leaves()) {
      LeafReader reader = leaf.reader();
      DocValuesSkipper timestamps = reader.getDocValuesSkipper(Mapping.TIMESTAMP_FIELD);
      // A document without a timestamp can sort anywhere.
      boolean isDense = timestamps != null && timestamps.docCount() == reader.maxDoc();
      minTimestamp =
          Math.min(
              minTimestamp, timestamps != null && isDense ? timestamps.minValue() : Long.MIN_VALUE);
      maxTimestamp =
          Math.max(
              maxTimestamp, timestamps != null && isDense ? timestamps.maxValue() : Long.MAX_VALUE);
      for (String field : covered) {
        Terms terms = reader.terms(field);
        if (terms != null) {
          scanField(field, terms.iterator(), reader.getLiveDocs(), builder);
          if (terms.getSumDocFreq() > terms.getDocCount()) {
            multiValued.add(field);
          }
        }
      }
    }
    var fields = new ShardSummary.FieldSets(uncovered, multiValued);
    return new ShardSummary(
        key, snapshot.getShardId(), copyId, snapshot.getEnd(), minTimestamp, maxTimestamp, fields);
  }

  /** The index holds only a short hash of an id, so the directory can give no count for it. */
  static TermKey computeKey(String field, String value) {
    var hasher = new TermKey.Hasher(field);
    return field.equals(ColumnSet.ID_FIELD)
        ? hasher.computeKey(ColumnSet.computeIdTerm(value)).toFingerprint()
        : hasher.computeKey(new BytesRef(value));
  }

  private static void scanField(
      String field, TermsEnum terms, @Nullable Bits liveDocuments, RunBuilder builder)
      throws IOException {
    var hasher = new TermKey.Hasher(field);
    boolean isId = field.equals(ColumnSet.ID_FIELD);
    for (BytesRef term = terms.next(); term != null; term = terms.next()) {
      int count =
          liveDocuments == null ? terms.docFreq() : countLiveDocuments(terms, liveDocuments);
      if (count > 0) {
        TermKey key = hasher.computeKey(term);
        builder.addPosting(isId ? key.toFingerprint() : key, count);
      }
    }
  }

  private static int countLiveDocuments(TermsEnum terms, Bits liveDocuments) throws IOException {
    PostingsEnum documents = terms.postings(null, PostingsEnum.NONE);
    int count = 0;
    while (documents.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
      count += liveDocuments.get(documents.docID()) ? 1 : 0;
    }
    return count;
  }
}
