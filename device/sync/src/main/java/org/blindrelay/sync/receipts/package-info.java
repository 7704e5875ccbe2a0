/** Keeping the receipts that prove items saved, and passing them on. */
@NullMarked
package org.blindrelay.sync.receipts;

import org.jspecify.annotations.NullMarked;
