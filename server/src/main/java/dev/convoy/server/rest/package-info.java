/** REST endpoints for the catalog, and target resolution. */
@NullMarked
package dev.convoy.server.rest;

import org.jspecify.annotations.NullMarked;
