/** Who may do what in a space, as a function of its access records. Nothing here can decrypt. */
@NullMarked
package org.blindrelay.access;

import org.jspecify.annotations.NullMarked;
