/** Where a node's store lies, and the files that tie it to the node. */
@NullMarked
package org.blindrelay.server.store;

import org.jspecify.annotations.NullMarked;
