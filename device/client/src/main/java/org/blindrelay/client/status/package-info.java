/** The status that each device leaves for its administrators: making it, and reading them all. */
@NullMarked
package org.blindrelay.client.status;

import org.jspecify.annotations.NullMarked;
