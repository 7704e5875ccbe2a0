/** One device's state and keys. Not part of the public API. */
@NullMarked
package org.blindrelay.client.internal;

import org.jspecify.annotations.NullMarked;
