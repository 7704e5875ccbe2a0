/** What servers and devices keep on disk, written once over a small key-value interface. */
@NullMarked
package org.blindrelay.store;

import org.jspecify.annotations.NullMarked;
