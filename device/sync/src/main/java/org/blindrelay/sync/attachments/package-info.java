/** Fetching, keeping and evicting attachments. */
@NullMarked
package org.blindrelay.sync.attachments;

import org.jspecify.annotations.NullMarked;
