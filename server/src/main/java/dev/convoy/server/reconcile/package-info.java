/** Recovers acknowledged writes from other regions after a promotion. */
@NullMarked
package dev.convoy.server.reconcile;

import org.jspecify.annotations.NullMarked;
