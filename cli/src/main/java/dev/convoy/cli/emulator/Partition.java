package dev.convoy.cli.emulator;

/** Blocks traffic from {@code source} to {@code destination}, and back unless {@code oneWay}. */
public record Partition(String source, String destination, boolean oneWay) {}
