/** The stored rows that say what a device follows, has yet to send, and may call saved. */
@NullMarked
package org.blindrelay.sync.state;

import org.jspecify.annotations.NullMarked;
