/** Writing and reading sync files, and the receipts that a courier brings back. */
@NullMarked
package org.blindrelay.sync.files;

import org.jspecify.annotations.NullMarked;
