/** Devices that work through the public API, and write down what happens. */
@NullMarked
package org.blindrelay.chaos.load;

import org.jspecify.annotations.NullMarked;
