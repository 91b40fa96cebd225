/** The heap budgets and the executors that the components of one node share. */
@NullMarked
package dev.convoy.server.runtime;

import org.jspecify.annotations.NullMarked;
