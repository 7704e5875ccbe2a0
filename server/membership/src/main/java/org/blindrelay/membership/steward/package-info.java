/** One node's part in membership. No sockets, threads or clocks. */
@NullMarked
package org.blindrelay.membership.steward;

import org.jspecify.annotations.NullMarked;
