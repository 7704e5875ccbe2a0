/** What only a store that release 0.1.0 began needs. */
@NullMarked
package org.blindrelay.store.rocksdb.legacy;

import org.jspecify.annotations.NullMarked;
