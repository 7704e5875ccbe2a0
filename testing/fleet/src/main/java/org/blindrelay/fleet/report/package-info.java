/** Turns a run's records into its results. */
@NullMarked
package org.blindrelay.fleet.report;

import org.jspecify.annotations.NullMarked;
