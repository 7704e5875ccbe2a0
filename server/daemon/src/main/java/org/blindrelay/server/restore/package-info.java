/** The operator's command that founds a generation from the stores that are left. */
@NullMarked
package org.blindrelay.server.restore;

import org.jspecify.annotations.NullMarked;
