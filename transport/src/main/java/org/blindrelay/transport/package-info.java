/** Links as gRPC streams over TLS 1.3, with pinned certificates. */
@NullMarked
package org.blindrelay.transport;

import org.jspecify.annotations.NullMarked;
