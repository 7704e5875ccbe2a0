/** Rebuilding from the history what a place once held. */
@NullMarked
package org.blindrelay.merge.past;

import org.jspecify.annotations.NullMarked;
