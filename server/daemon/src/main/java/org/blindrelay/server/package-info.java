/** One node as a process, and a cluster of them on one machine. */
@NullMarked
package org.blindrelay.server;

import org.jspecify.annotations.NullMarked;
