/** Aggregations whose results do not depend on the order of documents or shards. */
@NullMarked
package dev.convoy.index.search.aggregation;

import org.jspecify.annotations.NullMarked;
