/** The controller's working copy of the cluster state, its clock and small collections. */
@NullMarked
package dev.convoy.protocol.controller.state;

import org.jspecify.annotations.NullMarked;
