/** A sync's steps. Only Syncer, DeviceLoop and LeaseClock have threads or clocks. */
@NullMarked
package org.blindrelay.client.sync;

import org.jspecify.annotations.NullMarked;
