/** Calls from a page to this process. Nothing here names a class of Android. */
@NullMarked
package org.blindrelay.tablet.bridge;

import org.jspecify.annotations.NullMarked;
