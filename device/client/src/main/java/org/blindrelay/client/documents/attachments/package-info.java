/** Stores and reads attached files. */
@NullMarked
package org.blindrelay.client.documents.attachments;

import org.jspecify.annotations.NullMarked;
