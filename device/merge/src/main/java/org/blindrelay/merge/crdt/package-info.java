/**
 * The merge rules. An {@link org.blindrelay.merge.crdt.Operation} acts on a {@link
 * org.blindrelay.merge.crdt.State}, which is made of slots and their maps, lists, texts and
 * counters. An {@link org.blindrelay.merge.crdt.Editor} makes new operations.
 */
@NullMarked
package org.blindrelay.merge.crdt;

import org.jspecify.annotations.NullMarked;
