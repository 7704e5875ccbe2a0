/** A load generator, which plays real devices' outboxes and cursors against real nodes. */
@NullMarked
package org.blindrelay.fleet.replay;

import org.jspecify.annotations.NullMarked;
