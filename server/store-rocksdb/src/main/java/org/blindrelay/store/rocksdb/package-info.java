/** The servers' storage engine. */
@NullMarked
package org.blindrelay.store.rocksdb;

import org.jspecify.annotations.NullMarked;
