/** REST endpoints for the catalog and for administration. */
@NullMarked
package dev.convoy.server.rest;

import org.jspecify.annotations.NullMarked;
