/** Drives the shipped client and real servers through a workload. */
@NullMarked
package org.blindrelay.fleet.run;

import org.jspecify.annotations.NullMarked;
