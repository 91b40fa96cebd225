/** The container of sealed segments: typed sections of checksummed blocks, and their cache. */
@NullMarked
package dev.convoy.index.engine.block;

import org.jspecify.annotations.NullMarked;
