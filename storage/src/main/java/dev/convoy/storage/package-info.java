/** File operations shared by the disk formats. */
@NullMarked
package dev.convoy.storage;

import org.jspecify.annotations.NullMarked;
