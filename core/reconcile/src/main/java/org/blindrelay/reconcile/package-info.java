/** How any two stores find and exchange what the other lacks. No sockets, threads or clocks. */
@NullMarked
package org.blindrelay.reconcile;

import org.jspecify.annotations.NullMarked;
