/** Benchmarks of one job each, which run the shipped code and check every value. */
@NullMarked
package org.blindrelay.fleet.bench;

import org.jspecify.annotations.NullMarked;
