/** Work and receipts in files, and the courier that takes them to the cluster. */
@NullMarked
package org.blindrelay.client.files;

import org.jspecify.annotations.NullMarked;
