/**
 * A node's copies of its partitions: receipts, leases and catch-up. Frames come in through {@link
 * org.blindrelay.replica.Shards}. No sockets, threads or clocks.
 */
@NullMarked
package org.blindrelay.replica;

import org.jspecify.annotations.NullMarked;
