/** A space's documents as JSON Lines, in and out. Not part of the public API. */
@NullMarked
package org.blindrelay.client.lines;

import org.jspecify.annotations.NullMarked;
