/** What the next cluster map should be. No sockets, threads or clocks. */
@NullMarked
package org.blindrelay.membership;

import org.jspecify.annotations.NullMarked;
