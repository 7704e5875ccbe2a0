/** Opens documents from snapshots, caches them, and publishes and audits snapshots. */
@NullMarked
package org.blindrelay.client.documents.snapshots;

import org.jspecify.annotations.NullMarked;
