/** Everything that holds a secret key or can decrypt. No server depends on it. */
@NullMarked
package org.blindrelay.secrets;

import org.jspecify.annotations.NullMarked;
