/**
 * A device's sync: with the cluster, once or while it stays online, with a shipmate, and by file.
 * It has no sockets, threads or clocks. Its caller gives it a {@link org.blindrelay.sync.SyncHost},
 * a loop and a dialer. This is no part of the public API.
 */
@NullMarked
package org.blindrelay.sync;

import org.jspecify.annotations.NullMarked;
