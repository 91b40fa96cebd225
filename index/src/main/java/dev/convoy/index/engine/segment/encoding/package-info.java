/** The checksummed file of a segment, and the encodings of its arrays and terms. */
@NullMarked
package dev.convoy.index.engine.segment.encoding;

import org.jspecify.annotations.NullMarked;
