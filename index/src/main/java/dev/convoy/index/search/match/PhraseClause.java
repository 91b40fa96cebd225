package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.query.SnapshotSearcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/**
 * A phrase without slop. The occurrences of its rarest term are the candidates, and each other term
 * removes those at which it is missing. Positions are read only for documents that have both terms.
 */
final class PhraseClause implements SegmentClause {
  // These bound the buffers.
  private static final int MAX_LENGTH = 32;
  private static final int MAX_VARIANT_COUNT = 64;

  private static final int BATCH_SIZE = ColumnValues.BATCH_SIZE;

  /** A chunk of candidates ends with the document that reaches this count. */
  private static final int CHUNK_SIZE = 4 * BATCH_SIZE;

  /** Above this many postings per candidate, a search per candidate beats decoding them all. */
  private static final int MAX_DECODED_PER_CANDIDATE = 64;

  /** By ascending posting count. */
  private final List<PhraseTerm> terms;

  private final SegmentRange range;

  private final PhraseFrequencies frequencies;

  /** {@code offset} is the term's position in the phrase. */
  private record PhraseTerm(InvertedIndex.Postings postings, int offset) {}

  private PhraseClause(List<PhraseTerm> terms, SegmentRange range, PhraseFrequencies frequencies) {
    this.frequencies = frequencies;
    this.terms = terms;
    this.range = range;
  }

  /** Counts the occurrences in ascending batches of documents. */
  @FunctionalInterface
  interface Counter {
    void addOccurrences(int[] docs, int count, int[] frequencies);
  }

  static boolean supports(PhraseQuery phrase) {
    return phrase.getSlop() == 0
        && phrase.getTerms().length > 0
        && phrase.getTerms().length <= MAX_LENGTH;
  }

  /**
   * Returns one phrase per last term of {@code phrase}, or none if it has a slop or other
   * alternatives.
   */
  static List<PhraseQuery> listVariants(MultiPhraseQuery phrase) {
    Term[][] slots = phrase.getTermArrays();
    int last = slots.length - 1;
    if (phrase.getSlop() > 0
        || slots.length > MAX_LENGTH
        || slots[last].length > MAX_VARIANT_COUNT
        || Arrays.stream(slots, 0, last).anyMatch(slot -> slot.length > 1)) {
      return List.of();
    }
    return Arrays.stream(slots[last])
        .map(
            lastTerm -> {
              var builder = new PhraseQuery.Builder();
              for (int slot = 0; slot <= last; slot++) {
                builder.add(slot == last ? lastTerm : slots[slot][0], phrase.getPositions()[slot]);
              }
              return builder.build();
            })
        .toList();
  }

  /** Returns null if the segment lacks a term. */
  static @Nullable PhraseClause open(
      SnapshotSearcher searcher, PhraseQuery query, SegmentRange range) throws IOException {

    Column column = ColumnValues.findColumn(range.leaf().reader(), query.getField());
    InvertedIndex index = column == null ? null : column.terms();
    if (index == null) {
      return null;
    }
    List<PhraseTerm> terms = new ArrayList<>();
    for (Term term : query.getTerms()) {
      int id = index.findTerm(term.bytes());
      if (id < 0) {
        return null;
      }
      InvertedIndex.Postings postings = index.getPostings(id);

      terms.add(new PhraseTerm(postings, query.getPositions()[terms.size()]));
    }
    terms.sort(Comparator.comparingInt(term -> term.postings.to() - term.postings.from()));
    return new PhraseClause(terms, range, PhraseFrequencies.of(searcher, query));
  }

  @Override
  public long estimateCost(long maxCost) {
    return (long) terms.getFirst().postings.docFreq()
        * range.getSize()
        / range.leaf().reader().maxDoc();
  }

  @Override
  public DocumentSource openSource(List<DocumentFilter> filters) {
    return new WindowSource(openBits(), range);
  }

  @Override
  public DocumentFilter openFilter(long candidateCount) {
    Counter counter = openCounter(false);
    return (docs, count) -> {
      int[] occurrenceCounts = new int[count];
      counter.addOccurrences(docs, count, occurrenceCounts);
      int matchCount = 0;
      for (int i = 0; i < count; i++) {
        docs[matchCount] = docs[i];
        matchCount += -occurrenceCounts[i] >>> 31;
      }
      return matchCount;
    };
  }

  /** {@code areMatches} tells that each counted document has the phrase. */
  Counter openCounter(boolean areMatches) {
    var matcher = new Matcher();
    return (docs, count, target) -> {
      if (areMatches && frequencies.covers(range.leaf(), docs[0], docs[count - 1])) {
        for (int i = 0; i < count; i++) {
          target[i] += frequencies.getFrequency(docs[i]);
        }
        return;
      }

      for (int from = 0, to; from < count; from = to) {
        to = Words.findWindowEnd(docs, from, count);
        matcher.countInWindow(docs, from, to, target);
      }
    };
  }

  @Override
  public DocumentBits openBits() {
    return new Matcher();
  }

  private static final class TermCursor {
    final LongArray documents;
    final LongArray positions;
    final int offset;
    final int end;
    int index;

    TermCursor(PhraseTerm term) {
      documents = term.postings.documents().openScanner();
      positions = Objects.requireNonNull(term.postings.positions()).openScanner();
      offset = term.offset;
      index = term.postings.from();
      end = term.postings.to();
    }

    int findDocument(int from, int doc) {
      return documents.findLowerBound(from, end, doc);
    }
  }

  private final class Matcher implements DocumentBits {
    private final List<TermCursor> cursors = terms.stream().map(TermCursor::new).toList();

    // The candidates, ascending: their documents, and the positions at which the phrase would
    // start.
    private int[] docs = IntsRef.EMPTY_INTS;
    private int[] starts = IntsRef.EMPTY_INTS;
    private int count;
    private int keptCount;

    /**
     * By a document's distance from the first one, 1 plus the index of its first candidate, or 0.
     */
    private int[] firstCandidates = IntsRef.EMPTY_INTS;

    // One batch of another term's postings.
    private int[] batchDocs = IntsRef.EMPTY_INTS;
    private int[] batchIndexes = IntsRef.EMPTY_INTS;
    private long[] batchPositions = LongsRef.EMPTY_LONGS;

    @Override
    public void setBits(int from, int to, long[] words) {
      frequencies.startWindow(range.leaf(), from, to);
      TermCursor lead = cursors.getFirst();
      lead.index = lead.findDocument(lead.index, from);
      for (int end = lead.findDocument(lead.index, to); lead.index < end; ) {
        loadCandidates(lead, end);
        for (int term = 1; term < cursors.size() && count > 0; term++) {
          retainCandidates(cursors.get(term));
        }
        Words.setDocuments(docs, 0, count, Words.getBase(from), words);
        frequencies.addOccurrences(docs, count);
      }
    }

    /**
     * Adds to the element of {@code target} for each of {@code selected} from {@code from} up to
     * {@code to}.
     */
    void countInWindow(int[] selected, int from, int to, int[] target) {
      TermCursor lead = cursors.getFirst();
      lead.index = lead.findDocument(lead.index, selected[from]);
      int base = Words.getBase(selected[from]);
      long[] words = new long[Words.countWords(selected[from], selected[to - 1] + 1)];
      Words.setDocuments(selected, from, to, base, words);
      for (int end = lead.findDocument(lead.index, selected[to - 1] + 1), row = from;
          lead.index < end; ) {
        loadCandidates(lead, end);
        keptCount = 0;
        for (int i = 0; i < count; i++) {
          int doc = docs[i];
          docs[keptCount] = doc;
          starts[keptCount] = starts[i];
          keptCount += (int) (words[(doc - base) >>> 6] >>> doc) & 1;
        }
        count = keptCount;
        for (int term = 1; term < cursors.size() && count > 0; term++) {
          retainCandidates(cursors.get(term));
        }
        for (int i = 0; i < count; i++) {
          while (selected[row] < docs[i]) {
            row++;
          }
          target[row]++;
        }
      }
    }

    private void loadCandidates(TermCursor lead, int windowEnd) {
      int end = windowEnd;
      if (end - lead.index > CHUNK_SIZE) {
        range.budget().checkDeadline();
        int last = lead.index + CHUNK_SIZE;
        end = lead.findDocument(last, (int) lead.documents.get(last) + 1);
      }
      count = end - lead.index;
      if (count > Math.max(docs.length, 2 * CHUNK_SIZE)) {
        range.budget().reserveBytes(2L * Integer.BYTES * (count - docs.length));
      }
      docs = ArrayUtil.growNoCopy(docs, count);
      starts = ArrayUtil.growNoCopy(starts, count);
      lead.documents.copyRange(lead.index, count, docs);
      lead.positions.copyRange(lead.index, count, starts);
      for (int i = 0; i < count; i++) {
        starts[i] -= lead.offset;
      }
      lead.index = end;
    }

    private void retainCandidates(TermCursor term) {
      int from = term.findDocument(term.index, docs[0]);
      term.index = term.findDocument(from, docs[count - 1] + 1);
      keptCount = 0;
      if (term.index - from > (long) count * MAX_DECODED_PER_CANDIDATE) {
        searchPostings(term, from);
      } else {
        scanPostings(term, from);
      }
      count = keptCount;
    }

    private void searchPostings(TermCursor term, int from) {
      int index = from;
      for (int i = 0; i < count; i++) {
        index = term.documents.findLowerBound(index, term.index, docs[i]);
        int end = term.documents.findLowerBound(index, term.index, docs[i] + 1L);
        long position = (long) starts[i] + term.offset;
        index = term.positions.findLowerBound(index, end, position);
        if (index < end && term.positions.get(index) == position) {
          keepCandidate(i);
        }
      }
    }

    private void scanPostings(TermCursor term, int from) {
      int firstDoc = docs[0];
      int span = Objects.checkIndex(docs[count - 1] - firstDoc, MAX_WINDOW_SIZE) + 1;
      firstCandidates = ArrayUtil.growNoCopy(firstCandidates, span);
      int[] table = firstCandidates;
      Arrays.fill(table, 0, span, 0);
      for (int i = count - 1; i >= 0; i--) {
        table[docs[i] - firstDoc] = i + 1;
      }
      int maxLength = Math.min(BATCH_SIZE, term.index - from);
      batchDocs = ArrayUtil.growNoCopy(batchDocs, maxLength);
      batchIndexes = ArrayUtil.growNoCopy(batchIndexes, maxLength);
      batchPositions = ArrayUtil.growNoCopy(batchPositions, maxLength);
      int next = 0;
      for (int start = from; start < term.index; ) {
        int length = Math.min(term.index - start, BATCH_SIZE - start % BATCH_SIZE);
        term.documents.copyRange(start, length, batchDocs);
        int sharedCount = selectSharedDocuments(firstDoc, start, length);
        term.positions.gather(batchIndexes, sharedCount, batchPositions);
        for (int i = 0; i < sharedCount; i++) {
          int doc = batchDocs[batchIndexes[i] - start];
          long phraseStart = batchPositions[i] - term.offset;
          next = Math.max(next, table[doc - firstDoc] - 1);
          while (next < count && docs[next] == doc && starts[next] <= phraseStart) {
            if (starts[next] == phraseStart) {
              keepCandidate(next);
            }
            next++;
          }
        }
        start += length;
      }
    }

    /** Writes the indexes of the batch's postings whose document has a candidate. */
    private int selectSharedDocuments(int firstDoc, int start, int length) {
      int[] table = firstCandidates;
      int[] postingDocs = batchDocs;
      int[] selected = batchIndexes;
      int selectedCount = 0;
      for (int i = 0; i < length; i++) {
        selected[selectedCount] = start + i;
        selectedCount += -table[postingDocs[i] - firstDoc] >>> 31;
      }
      return selectedCount;
    }

    private void keepCandidate(int index) {
      docs[keptCount] = docs[index];
      starts[keptCount++] = starts[index];
    }
  }
}
