/** Prototypes of the designs that were not chosen, and the programs that measure them. */
@NullMarked
package org.blindrelay.fleet.trial;

import org.jspecify.annotations.NullMarked;
