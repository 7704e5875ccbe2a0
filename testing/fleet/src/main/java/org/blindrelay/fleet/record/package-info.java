/** What each worker writes down during a run. Times are nanoseconds since 1970. */
@NullMarked
package org.blindrelay.fleet.record;

import org.jspecify.annotations.NullMarked;
