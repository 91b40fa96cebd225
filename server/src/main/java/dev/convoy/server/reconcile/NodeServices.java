package dev.convoy.server.reconcile;

import dev.convoy.server.copy.ShardService;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.transport.Transport;
import java.util.concurrent.Semaphore;

/** The services of this node that merges use. */
record NodeServices(
    MetadataService metadata,
    ShardService shards,
    Transport transport,
    ConflictStream conflicts,
    Semaphore pagePermits,
    Semaphore largePagePermits) {}
