/** The parts of a snapshot: its root, its sections, and reading them on demand. */
@NullMarked
package org.blindrelay.merge.snapshot;

import org.jspecify.annotations.NullMarked;
