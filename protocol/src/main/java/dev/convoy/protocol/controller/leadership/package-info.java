/** Records which cluster leads, its boots, and what it may lack. */
@NullMarked
package dev.convoy.protocol.controller.leadership;

import org.jspecify.annotations.NullMarked;
