/** Puts one device together from the other packages. */
@NullMarked
package org.blindrelay.client.runtime;

import org.jspecify.annotations.NullMarked;
