/** The main job on a temporary local cluster, with live figures. */
@NullMarked
package dev.convoy.cli.demo;

import org.jspecify.annotations.NullMarked;
