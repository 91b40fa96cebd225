/** Points in time and scrolls. */
@NullMarked
package dev.convoy.server.read.paging;

import org.jspecify.annotations.NullMarked;
