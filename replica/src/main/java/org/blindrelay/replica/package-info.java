/** A node's decisions: quorums, leases, catch-up and forwarding. No sockets, threads or clocks. */
@NullMarked
package org.blindrelay.replica;

import org.jspecify.annotations.NullMarked;
