/** Authenticated calls between nodes, and from the operator, over a node's one port. */
@NullMarked
package org.blindrelay.membership.link;

import org.jspecify.annotations.NullMarked;
