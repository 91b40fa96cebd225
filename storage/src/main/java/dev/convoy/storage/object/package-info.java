/** Access to an S3 bucket. */
@NullMarked
package dev.convoy.storage.object;

import org.jspecify.annotations.NullMarked;
