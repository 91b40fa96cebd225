/** The REST endpoints that submit commands to the controller. */
@NullMarked
package dev.convoy.server.api.catalog;

import org.jspecify.annotations.NullMarked;
