/** The sync between two devices. */
@NullMarked
package org.blindrelay.sync.shipmates;

import org.jspecify.annotations.NullMarked;
