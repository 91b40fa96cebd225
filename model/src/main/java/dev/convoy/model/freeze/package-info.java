/** How the cluster state stores frozen generations, and compares them with those of another. */
@NullMarked
package dev.convoy.model.freeze;

import org.jspecify.annotations.NullMarked;
