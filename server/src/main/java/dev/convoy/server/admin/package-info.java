/** Inspection and maintenance of shard copies across the cluster. */
@NullMarked
package dev.convoy.server.admin;

import org.jspecify.annotations.NullMarked;
