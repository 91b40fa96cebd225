package dev.convoy.index.engine.block;

/**
 * The kind of a section and the version of its encoding.
 *
 * @param isRequired whether a reader that does not know the type must refuse the file
 */
public record SectionType(int kind, int version, boolean isRequired) {}
