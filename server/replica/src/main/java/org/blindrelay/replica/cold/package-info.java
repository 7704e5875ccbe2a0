/** Moves old attachments to two buckets, scrubs them there, and reads them back. */
@NullMarked
package org.blindrelay.replica.cold;

import org.jspecify.annotations.NullMarked;
