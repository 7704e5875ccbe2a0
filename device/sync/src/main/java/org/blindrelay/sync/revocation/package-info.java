/** The list of revoked devices, and what each had written before it was revoked. */
@NullMarked
package org.blindrelay.sync.revocation;

import org.jspecify.annotations.NullMarked;
