/** Lets other nodes say whether a node's store has gone back. */
@NullMarked
package org.blindrelay.replica.notary;

import org.jspecify.annotations.NullMarked;
