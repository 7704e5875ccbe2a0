/** What devices sent and got back, in plain strings and numbers. */
@NullMarked
package org.blindrelay.chaos.record;

import org.jspecify.annotations.NullMarked;
