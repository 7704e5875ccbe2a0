/** {@code bench restart}: how soon a large store answers after a kill, from a cold disk. */
@NullMarked
package org.blindrelay.fleet.bench.restart;

import org.jspecify.annotations.NullMarked;
