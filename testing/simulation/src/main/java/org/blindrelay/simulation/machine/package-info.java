/** Simulated time, processes, disks and network. All of a run happens on one thread. */
@NullMarked
package org.blindrelay.simulation.machine;

import org.jspecify.annotations.NullMarked;
