/** The catalog and the placement of shards, as deterministic functions of commands and time. */
@NullMarked
package dev.convoy.protocol.controller;

import org.jspecify.annotations.NullMarked;
