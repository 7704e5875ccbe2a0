/**
 * The {@link org.blindrelay.merge.edit.Document}, and the ways to edit one: transactions, patches,
 * saving a whole value, choosing and going back.
 */
@NullMarked
package org.blindrelay.merge.edit;

import org.jspecify.annotations.NullMarked;
