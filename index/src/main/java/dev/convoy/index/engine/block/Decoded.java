package dev.convoy.index.engine.block;

/** An immutable or thread-safe {@code value} that was decoded from a block, with its heap size. */
public record Decoded<T>(T value, long heapBytes) {}
