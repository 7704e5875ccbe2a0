/** Shipmates who sync with the cluster at the same time, and let one of them carry each space. */
@NullMarked
package org.blindrelay.sync.crew;

import org.jspecify.annotations.NullMarked;
