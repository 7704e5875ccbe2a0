/** The machine that a worker runs on: its clock, cores, threads and processes. */
@NullMarked
package org.blindrelay.fleet.host;

import org.jspecify.annotations.NullMarked;
