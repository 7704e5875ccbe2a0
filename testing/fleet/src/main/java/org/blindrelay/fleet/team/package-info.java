/** How the workers of one run wait for each other and share a few figures. */
@NullMarked
package org.blindrelay.fleet.team;

import org.jspecify.annotations.NullMarked;
