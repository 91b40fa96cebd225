package dev.convoy.server.runtime;

import dev.convoy.index.engine.EngineResources;
import dev.convoy.index.engine.segment.encoding.PagePool;
import dev.convoy.index.search.common.SearchCache;
import dev.convoy.index.write.WriteLimits;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.format.Capability;
import dev.convoy.server.monitor.MonitorRegistry;
import java.util.List;
import java.util.function.Predicate;

/**
 * Divides one node's heap. The top-level shares add up to {@link #getTotalBytes}, which leaves room
 * for the garbage collector. Budgets within {@link #requests} overlap, but none can take the whole
 * of its parent, so each kind of request leaves some for the others.
 */
public final class HeapBudgets {
  /** What a node needs whatever its heap. Small heaps take it from the share of the tails. */
  private static final long BASE_HEAP_BYTES = 192 << 20;

  private static final int MAX_TOTAL_PERCENT = 87;

  public final long heapBytes;

  /** Memory tails are flushed, largest first, once they take more than this together. */
  public final long tailFlushBytes;

  /** Above this, replication slows down. */
  public final long tailThrottleBytes;

  /** Above this, writes are refused and committed records stay encoded. */
  public final long tailLimitBytes;

  /** The limit of the catalog. Its actual size counts toward the three limits of the tails. */
  public final long catalogBytes;

  /** The earlier cluster states from which a controller computes deltas. */
  public final long stateHistoryBytes;

  /** The compression dictionaries of shards that take writes. Large ones count as tails too. */
  public final MemoryBudget dictionaries;

  /** Records that wait for an fsync or to be applied. Above this, writes are refused. */
  public final long recordQueueBytes;

  /** The columns that running flushes and merges hold. */
  public final long segmentWriterBytes;

  /** The term directory's sort buffer. */
  public final long termBufferBytes;

  /** The readers of mapped segments. */
  public final long loadedSegmentBytes;

  /** The verified copies of their blocks. */
  public final long verifiedCacheBytes;

  /** Results, counts, merged terms and hashes that searches reuse. */
  public final long searchCacheBytes;

  public final SearchCache searchCache;

  /** The decoded blocks of sealed segments. */
  public final long blockCacheBytes;

  /** The chunks in transfer to or from the object store. */
  public final long storeTransferBytes;

  /** The models and recent blocks of packed frames. */
  public final long packingBytes;

  /** The largest source of one document. It is a limit and no share. */
  public final long maxDocumentBytes;

  /**
   * How many merges may hold a large document. One of 32 MiB, from a larger heap, takes about 256
   * MiB.
   */
  public final int largeMergePageCount;

  /**
   * Results of changes that fitted no other budget. They cannot be refused, so they may exceed this
   * limit, and new writes are then refused.
   */
  public final MemoryBudget overflowResponses;

  /**
   * The validation of large writes. It lies outside {@link #requests}, which waiting writes can
   * fill.
   */
  public final MemoryBudget preparedWrites;

  /** The ancestor of all the following budgets. */
  public final MemoryBudget requests;

  public final MemoryBudget writes;
  public final MemoryBudget writeBodies;
  public final MemoryBudget writeItems;
  public final MemoryBudget forwardedWrites;

  public final MemoryBudget reads;

  /** The bodies of all requests other than writes. */
  public final MemoryBudget readBodies;

  /** The JSON trees of those bodies, and of the reads that other nodes send. */
  public final MemoryBudget parsedBodies;

  /** Unusually large request lines and headers, and pipelined requests that wait for their turn. */
  public final MemoryBudget requestHeads;

  public final MemoryBudget searches;

  /** What scrolls and points in time retain. */
  public final MemoryBudget searchContexts;

  /** Encoded responses that their clients have yet to read. */
  public final MemoryBudget responses;

  public HeapBudgets(long heapBytes) {
    this.heapBytes = heapBytes;
    long percent = heapBytes / 100;
    packingBytes = Math.clamp((heapBytes - BASE_HEAP_BYTES) / 32, 0, 256 << 20);
    tailFlushBytes = Math.max(10 * percent, (heapBytes - BASE_HEAP_BYTES - 3 * packingBytes) / 4);
    tailThrottleBytes = tailFlushBytes * 7 / 6;
    tailLimitBytes = tailFlushBytes * 4 / 3;
    catalogBytes = tailFlushBytes / 2;
    stateHistoryBytes = Math.min(128 << 20, 2 * percent);
    dictionaries =
        new MemoryBudget(
            "dictionaries", Math.max(tailFlushBytes / 2, Math.min(64 << 20, 16 * percent)));
    recordQueueBytes = Math.min(128 << 20, 4 * percent);
    segmentWriterBytes = Math.min(1200 << 20, 10 * percent);
    termBufferBytes = Math.min(128 << 20, percent / 2);
    loadedSegmentBytes = 3 * percent - termBufferBytes;
    verifiedCacheBytes = percent / 2;
    // From 1 GiB on, the cache grows at the expense of the fixed part of the requests' share.
    long movedCacheBytes = Math.clamp((heapBytes - (1 << 30)) / 32, 0, BASE_HEAP_BYTES / 3);
    searchCacheBytes = percent + movedCacheBytes;
    searchCache = new SearchCache(searchCacheBytes);
    storeTransferBytes = Math.min(192 << 20, 6 * percent);
    maxDocumentBytes = heapBytes / 256;
    largeMergePageCount = Math.clamp(heapBytes >> 30, 1, 64);

    overflowResponses = new MemoryBudget("overflow_responses", percent);
    preparedWrites = new MemoryBudget("prepared_writes", 5 * percent);
    long requestBytes = 20 * percent + Math.min(BASE_HEAP_BYTES / 3, 8 * percent) - movedCacheBytes;
    requests = new MemoryBudget("requests", requestBytes);
    writes = requests.createChild("writes", requestBytes * 11 / 14);
    writeBodies = writes.createChild("write_bodies", 12 * percent);
    writeItems = writes.createChild("write_items", 10 * percent);
    forwardedWrites = writes.createChild("forwarded_writes", 10 * percent);

    reads = requests.createChild("reads", requestBytes * 12 / 14);
    readBodies = reads.createChild("read_bodies", percent);
    parsedBodies = reads.createChild("parsed_bodies", 12 * percent);
    requestHeads = requests.createChild("request_heads", 3 * percent);
    searchContexts = reads.createChild("search_contexts", Math.min(256 << 20, 6 * percent));
    searches = reads.createChild("searches", requestBytes * 11 / 14);
    responses = reads.createChild("responses", 12 * percent);
    // The other shares peak at 85.9% of a heap of about 3 GiB.
    blockCacheBytes =
        Math.clamp((MAX_TOTAL_PERCENT - 1) * percent - sumFixedShares(), percent, 5 * percent / 2);
    if (getTotalBytes() > MAX_TOTAL_PERCENT * percent) {
      throw new IllegalStateException(
          "the budgets take %d of %d heap bytes".formatted(getTotalBytes(), heapBytes));
    }
  }

  public static HeapBudgets ofMaxHeap() {
    return new HeapBudgets(Runtime.getRuntime().maxMemory());
  }

  /** Returns the limits for this node's engines. Each call starts a separate account. */
  public EngineResources createEngineResources(Predicate<Capability> isActive) {
    var resources =
        new EngineResources(
            loadedSegmentBytes,
            segmentWriterBytes,
            dictionaries,
            new WriteLimits(maxDocumentBytes),
            isActive);
    resources.setErasureListener(searchCache::removeShard);
    return resources;
  }

  /**
   * Returns whether the heap is 2 GiB or more, less the survivor space that some collectors omit. A
   * smaller node probably shares its machine, as in a local cluster.
   */
  public boolean isProductionSize() {
    return heapBytes >= 1900L << 20;
  }

  public long getTotalBytes() {
    return sumFixedShares() + blockCacheBytes;
  }

  private long sumFixedShares() {
    return tailLimitBytes
        + stateHistoryBytes
        + recordQueueBytes
        + segmentWriterBytes
        + termBufferBytes
        + loadedSegmentBytes
        + verifiedCacheBytes
        + searchCacheBytes
        + storeTransferBytes
        + packingBytes
        + overflowResponses.getLimitBytes()
        + preparedWrites.getLimitBytes()
        + requests.getLimitBytes();
  }

  public void registerMetrics(MonitorRegistry monitor) {
    monitor.addGauge("convoy.search.cache.bytes", searchCache::getUsedBytes);
    monitor.addGauge("convoy.catalog.limit.bytes", () -> catalogBytes);
    monitor.addGauge("convoy.page.pool.bytes", PagePool::getUsedBytes);
    for (MemoryBudget budget :
        List.of(
            dictionaries,
            overflowResponses,
            requests,
            writes,
            writeBodies,
            writeItems,
            forwardedWrites,
            preparedWrites,
            reads,
            readBodies,
            parsedBodies,
            requestHeads,
            searches,
            searchContexts,
            responses)) {
      monitor.addGauge(
          "convoy.budget.used.bytes", budget::getUsedBytes, "budget", budget.getName());
      monitor.addGauge(
          "convoy.budget.limit.bytes", budget::getLimitBytes, "budget", budget.getName());
    }
  }
}
