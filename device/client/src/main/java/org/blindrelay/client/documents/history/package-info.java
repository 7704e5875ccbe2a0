/** A document's past: its revisions, versions, differences and exports. */
@NullMarked
package org.blindrelay.client.documents.history;

import org.jspecify.annotations.NullMarked;
