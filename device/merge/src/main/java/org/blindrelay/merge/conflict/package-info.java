/**
 * Listing conflicts with their outcomes, from the state and, for what was removed, from the
 * history. Start at {@link org.blindrelay.merge.conflict.ConflictFinder}.
 */
@NullMarked
package org.blindrelay.merge.conflict;

import org.jspecify.annotations.NullMarked;
