/** The REST endpoints that report on or maintain streams, indices, copies and nodes. */
@NullMarked
package dev.convoy.server.api.admin;

import org.jspecify.annotations.NullMarked;
