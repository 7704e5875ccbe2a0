/**
 * Taking an edit back. {@link org.blindrelay.merge.undo.Undo} compares excerpts from before and
 * after it to get its inverse.
 */
@NullMarked
package org.blindrelay.merge.undo;

import org.jspecify.annotations.NullMarked;
