/**
 * Admits devices and forwards their requests. It decides nothing about the data, and reaches
 * replicas only through {@link org.blindrelay.gateway.Nodes}. No sockets, threads or clocks.
 */
@NullMarked
package org.blindrelay.gateway;

import org.jspecify.annotations.NullMarked;
