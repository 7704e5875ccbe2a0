/** Judges a run from its records alone, with none of the product's logic. */
@NullMarked
package org.blindrelay.fleet.check;

import org.jspecify.annotations.NullMarked;
