package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.CompilationAccount;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Values;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.index.search.match.MatchPlan;
import dev.convoy.index.search.query.QueryCompiler;
import dev.convoy.index.search.query.QuerySize;
import dev.convoy.index.search.query.TimeBoundedQuery;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One key per query: its index. A document has the keys of all queries that it matches. */
public final class FilterKeys implements KeySource {
  /** By the ordinal of the leaf, then by query. Null stands for no matches. */
  private final @Nullable DocumentSet[][] matches;

  private final int queryCount;

  /** Evaluates each of {@code queries} on the shard's matches. */
  public FilterKeys(List<JsonNode> queries, long nowMillis, ShardContext shard) throws IOException {
    queryCount = queries.size();
    matches = new DocumentSet[shard.listLeaves().size()][queryCount];
    for (int index = 0; index < queryCount; index++) {
      var size = new QuerySize();
      JsonNode clause = queries.get(index);
      Query query =
          CompilationAccount.runCompilation(
              shard.getBudget(),
              () -> QueryCompiler.compile(clause, shard.getLookup(), nowMillis, size));
      shard.getBudget().reserveBytes(size.getByteCount());
      var plan = new MatchPlan(TimeBoundedQuery.split(query), false);
      for (DocumentSet candidates : shard.listMatches()) {
        shard.getBudget().checkDeadline();
        matches[candidates.getLeaf().ord][index] =
            plan.filterDocuments(shard.getSearcher(), candidates, shard.getBudget());
      }
    }
  }

  @Override
  public long getMinKey() {
    return 0;
  }

  @Override
  public long getMaxKey() {
    return queryCount - 1L;
  }

  @Override
  public Reader openSegment(LeafReaderContext leaf, SearchBudget budget) {
    @Nullable DocumentSet[] sets = matches[leaf.ord];
    int[] members = new int[ColumnValues.BATCH_SIZE];
    int[] ends = new int[ColumnValues.BATCH_SIZE + 1];
    var unsorted = new BatchKeys();
    return (batch, keys) -> {
      BatchKeys listed = sets.length == 1 ? keys : unsorted;
      listed.clear();
      for (int index = 0; index < sets.length; index++) {
        DocumentSet set = sets[index];
        listed.addRows(
            members,
            set == null ? 0 : set.selectMembers(batch.getDocs(), batch.getCount(), members),
            index,
            budget);
      }
      if (sets.length > 1) {
        keys.sortByRow(unsorted, ends, budget);
      }
    };
  }

  /** Returns the matches of one query. */
  public List<DocumentSet> listMatches(int queryIndex) {
    return Arrays.stream(matches)
        .flatMap(sets -> Stream.ofNullable(sets[queryIndex]))
        .filter(set -> set.getCount() > 0)
        .toList();
  }

  @Override
  public void writeKey(long key, ByteWriter output) {
    Values.write(output, key);
  }
}
