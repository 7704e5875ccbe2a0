/** CSV, into and out of tables and documents. */
@NullMarked
package org.blindrelay.client.csv;

import org.jspecify.annotations.NullMarked;
