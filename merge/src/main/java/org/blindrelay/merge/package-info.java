/**
 * The CRDT: a JSON document of maps, lists, text and counters that is a function of the set of
 * changes applied to it. Start at {@link org.blindrelay.merge.Document}. Nothing here uses keys, a
 * disk, threads or a clock.
 */
@NullMarked
package org.blindrelay.merge;

import org.jspecify.annotations.NullMarked;
