/** Finds damaged data in the background, and deletes the parts that nothing needs. */
@NullMarked
package org.blindrelay.replica.scrub;

import org.jspecify.annotations.NullMarked;
