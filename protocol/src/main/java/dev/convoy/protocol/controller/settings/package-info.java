/** Parses and validates names, settings and catalog documents. */
@NullMarked
package dev.convoy.protocol.controller.settings;

import org.jspecify.annotations.NullMarked;
