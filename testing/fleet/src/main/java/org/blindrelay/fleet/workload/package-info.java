/** A workload file, and everything that follows from its seed. Nothing here touches the product. */
@NullMarked
package org.blindrelay.fleet.workload;

import org.jspecify.annotations.NullMarked;
