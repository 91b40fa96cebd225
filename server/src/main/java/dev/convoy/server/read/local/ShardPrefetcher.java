package dev.convoy.server.read.local;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.search.SearchExecution;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardService.LocalCopy;
import dev.convoy.server.runtime.NodeExecutors;
import java.io.IOException;
import java.util.concurrent.ThreadPoolExecutor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Overlaps the disk reads of a lookup. While the search reads one shard, other threads run it on
 * the next shards and discard the result, which leaves exactly the needed blocks in the caches.
 * Thread-safe.
 */
public final class ShardPrefetcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardPrefetcher.class);

  /** The threads mostly wait. This many keep 16,000 reads a second in progress at 2 ms each. */
  private static final int THREAD_COUNT = 32;

  private final ShardService shards;
  private final ThreadPoolExecutor threads;

  public ShardPrefetcher(ShardService shards, NodeExecutors executors) {
    this.shards = shards;
    threads = executors.createBoundedPool("search-prefetch", THREAD_COUNT, 4 * THREAD_COUNT);
    threads.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
  }

  /** Returns at once. The work ends when {@code budget} is closed. */
  void prefetchShard(
      SearchRequest request,
      IndexInfo index,
      ShardId shardId,
      boolean includesSources,
      SearchBudget budget) {
    threads.execute(
        () -> {
          LocalCopy copy = shards.findCopy(shardId);
          if (copy == null || budget.isCancelled()) {
            return;
          }
          try (SearchBudget child = budget.createChild();
              ShardSnapshot snapshot = copy.getIndex().acquireSnapshot()) {
            var execution = new SearchExecution(request, child);
            execution.searchShard(index, snapshot);
            if (includesSources) {
              var _ = execution.finish();
            }
          } catch (IOException | RuntimeException | InternalError failure) {
            // The search meets the same failure and reports it.
            LOGGER.debug("cannot prefetch shard {}", shardId, failure);
          }
        });
  }

  /** An interrupt would close the file channels that a search shares with the shard's writer. */
  @Override
  public void close() {
    threads.shutdown();
  }
}
