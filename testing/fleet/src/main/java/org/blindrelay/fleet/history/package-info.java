/** The bulk loader: plans a fleet's history, and builds it as real bundles, space by space. */
@NullMarked
package org.blindrelay.fleet.history;

import org.jspecify.annotations.NullMarked;
