/** A document's encrypted changes: storing, sealing, reading and replaying them. */
@NullMarked
package org.blindrelay.client.documents.changes;

import org.jspecify.annotations.NullMarked;
