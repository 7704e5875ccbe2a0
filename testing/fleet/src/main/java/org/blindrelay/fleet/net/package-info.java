/** A simulated device's network: rate caps, delay, drops and byte counts, over real sockets. */
@NullMarked
package org.blindrelay.fleet.net;

import org.jspecify.annotations.NullMarked;
