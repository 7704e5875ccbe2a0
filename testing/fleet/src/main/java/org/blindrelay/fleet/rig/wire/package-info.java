/** A ship's link for IP packets, between two network namespaces. */
@NullMarked
package org.blindrelay.fleet.rig.wire;

import org.jspecify.annotations.NullMarked;
