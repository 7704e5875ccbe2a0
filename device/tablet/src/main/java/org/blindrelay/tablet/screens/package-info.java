/** The activities. */
@NullMarked
package org.blindrelay.tablet.screens;

import org.jspecify.annotations.NullMarked;
