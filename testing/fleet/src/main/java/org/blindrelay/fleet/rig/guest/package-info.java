/** Programs that run on the jars of the build that is timed, so they call only what 0.5.0 has. */
@NullMarked
package org.blindrelay.fleet.rig.guest;

import org.jspecify.annotations.NullMarked;
