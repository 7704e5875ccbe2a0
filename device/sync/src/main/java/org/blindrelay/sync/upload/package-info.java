/** Getting the outbox acked by the cluster. */
@NullMarked
package org.blindrelay.sync.upload;

import org.jspecify.annotations.NullMarked;
