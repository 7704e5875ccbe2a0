/**
 * Runs the production servers and devices under seeded faults. See docs/internals/simulation.md.
 */
@NullMarked
package org.blindrelay.simulation;

import org.jspecify.annotations.NullMarked;
