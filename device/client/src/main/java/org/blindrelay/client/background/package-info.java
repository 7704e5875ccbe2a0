/** Decides when a device syncs by itself. */
@NullMarked
package org.blindrelay.client.background;

import org.jspecify.annotations.NullMarked;
