/** Document validation and the codec of log record bodies. */
@NullMarked
package dev.convoy.index.document;

import org.jspecify.annotations.NullMarked;
