package dev.convoy.cli.bench.oracle;

import dev.convoy.cli.bench.workload.Search;

/**
 * A search with its response. The response must reflect every event acknowledged before {@code
 * visibleNanos} (a required event) and may reflect any other event sent before {@code
 * receivedNanos} (an optional event).
 *
 * @param ledger the writes that feed the searched cluster
 */
public record Observation(
    Search search,
    SearchAnswer answer,
    WriteLedger ledger,
    long visibleNanos,
    long receivedNanos) {}
