/** The promises, checked against the simulation's own record of what happened. */
@NullMarked
package org.blindrelay.simulation.check;

import org.jspecify.annotations.NullMarked;
