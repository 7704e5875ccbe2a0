/** A device's folder, its encrypted engine, its lock and its transactions. */
@NullMarked
package org.blindrelay.client.storage;

import org.jspecify.annotations.NullMarked;
