/** Runs the module {@code sync} on real threads and clocks. */
@NullMarked
package org.blindrelay.client.sync;

import org.jspecify.annotations.NullMarked;
