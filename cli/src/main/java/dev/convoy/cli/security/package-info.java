/** Generation of certificates and the first credential. */
@NullMarked
package dev.convoy.cli.security;

import org.jspecify.annotations.NullMarked;
