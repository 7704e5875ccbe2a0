/** Syncing while the app is out of sight, and following the networks. */
@NullMarked
package org.blindrelay.tablet.background;

import org.jspecify.annotations.NullMarked;
