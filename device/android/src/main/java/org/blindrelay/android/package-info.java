/** Binds a device to Android's SQLite, keystore and clock. */
@NullMarked
package org.blindrelay.android;

import org.jspecify.annotations.NullMarked;
