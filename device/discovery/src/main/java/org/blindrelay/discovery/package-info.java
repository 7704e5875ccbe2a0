/** Finds shipmates on a local network. */
@NullMarked
package org.blindrelay.discovery;

import org.jspecify.annotations.NullMarked;
