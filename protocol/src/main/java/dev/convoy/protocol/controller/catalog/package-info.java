/** Creates, changes and deletes streams, indices, templates and aliases. */
@NullMarked
package dev.convoy.protocol.controller.catalog;

import org.jspecify.annotations.NullMarked;
