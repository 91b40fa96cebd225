/** Reports on lifecycle policies, deletions and wall clocks. The controller makes the decisions. */
@NullMarked
package dev.convoy.server.lifecycle;

import org.jspecify.annotations.NullMarked;
