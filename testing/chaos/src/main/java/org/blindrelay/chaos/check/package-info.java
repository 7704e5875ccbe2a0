/** Judges a record against the promises. It imports nothing of the product. */
@NullMarked
package org.blindrelay.chaos.check;

import org.jspecify.annotations.NullMarked;
