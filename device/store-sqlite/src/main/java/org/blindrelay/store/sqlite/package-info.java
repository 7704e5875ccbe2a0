/** The devices' storage engine. */
@NullMarked
package org.blindrelay.store.sqlite;

import org.jspecify.annotations.NullMarked;
