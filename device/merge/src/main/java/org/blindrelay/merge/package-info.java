/**
 * The CRDT: a JSON document of maps, lists, text and counters that is a function of the set of
 * changes applied to it. Nothing here uses keys, a disk, threads or a clock.
 *
 * <p>This package has what applications meet, such as {@link org.blindrelay.merge.Transaction}. The
 * others are internal, and each builds only on those before it: {@code snapshot}, {@code graph},
 * {@code text}, {@code crdt}, {@code conflict}, {@code edit} and {@code undo}. Start at {@code
 * edit.Document}.
 */
@NullMarked
package org.blindrelay.merge;

import org.jspecify.annotations.NullMarked;
