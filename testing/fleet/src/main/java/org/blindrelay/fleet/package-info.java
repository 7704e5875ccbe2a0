/** The fleet simulator's entry points. */
@NullMarked
package org.blindrelay.fleet;

import org.jspecify.annotations.NullMarked;
