/** Places shard copies on nodes, and applies the nodes' reports. */
@NullMarked
package dev.convoy.protocol.controller.placement;

import org.jspecify.annotations.NullMarked;
