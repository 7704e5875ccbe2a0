/** Freeing and erasing what a device has stored, and putting its logs in order. */
@NullMarked
package org.blindrelay.client.maintenance;

import org.jspecify.annotations.NullMarked;
