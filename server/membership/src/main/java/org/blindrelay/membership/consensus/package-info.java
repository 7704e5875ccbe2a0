/** Who may vote on the map, and how their group is convened. No sockets, threads or clocks. */
@NullMarked
package org.blindrelay.membership.consensus;

import org.jspecify.annotations.NullMarked;
