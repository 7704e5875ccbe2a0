/** Times one crew's port sync behind a ship's link, over the kernel's TCP. */
@NullMarked
package org.blindrelay.fleet.rig;

import org.jspecify.annotations.NullMarked;
