/** Reading spaces from their replicas. */
@NullMarked
package org.blindrelay.sync.download;

import org.jspecify.annotations.NullMarked;
