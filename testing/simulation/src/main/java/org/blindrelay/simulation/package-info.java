/** Runs the production servers and devices under seeded faults. See docs/simulation.md. */
@NullMarked
package org.blindrelay.simulation;

import org.jspecify.annotations.NullMarked;
