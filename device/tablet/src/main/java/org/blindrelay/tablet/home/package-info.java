/** What the app keeps: its device, its user's choices, and photos on their way in. */
@NullMarked
package org.blindrelay.tablet.home;

import org.jspecify.annotations.NullMarked;
