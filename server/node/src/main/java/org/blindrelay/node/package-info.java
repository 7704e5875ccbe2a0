/**
 * Joins a gateway and replicas into one node, and links it to others. No sockets, threads or
 * clocks.
 */
@NullMarked
package org.blindrelay.node;

import org.jspecify.annotations.NullMarked;
