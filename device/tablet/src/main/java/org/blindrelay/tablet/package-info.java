/** The inspector's app for Android. */
@NullMarked
package org.blindrelay.tablet;

import org.jspecify.annotations.NullMarked;
