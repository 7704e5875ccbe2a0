/** Links as length-prefixed frames over TLS 1.3, with pinned certificates. */
@NullMarked
package org.blindrelay.transport;

import org.jspecify.annotations.NullMarked;
