/** Which store a node may run on, and what that store counts for. No threads, files or clocks. */
@NullMarked
package org.blindrelay.membership.trust;

import org.jspecify.annotations.NullMarked;
