/** A device that stays online, or syncs unattended. */
@NullMarked
package org.blindrelay.sync.background;

import org.jspecify.annotations.NullMarked;
