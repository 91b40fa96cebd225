package dev.convoy.cli.emulator;

/** The conditions between two nodes, stores, zones or regions, in both directions. */
public record LinkRule(String first, String second, LinkConditions conditions) {}
