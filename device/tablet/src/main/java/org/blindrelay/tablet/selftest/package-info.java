/** Trying, on the tablet itself, what the app needs of it. */
@NullMarked
package org.blindrelay.tablet.selftest;

import org.jspecify.annotations.NullMarked;
