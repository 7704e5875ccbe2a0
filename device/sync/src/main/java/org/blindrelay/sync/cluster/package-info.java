/** The port sync: its stages, its passes and their waits. */
@NullMarked
package org.blindrelay.sync.cluster;

import org.jspecify.annotations.NullMarked;
