/** Runs real devices against real servers under faults, and has the record checked. */
@NullMarked
package org.blindrelay.chaos;

import org.jspecify.annotations.NullMarked;
