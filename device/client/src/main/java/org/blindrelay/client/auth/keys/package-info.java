/** A space's epoch keys, and the access records that carry them. */
@NullMarked
package org.blindrelay.client.auth.keys;

import org.jspecify.annotations.NullMarked;
