/** What a node's gateway and replicas share: its identity, loops, map and revocation list. */
@NullMarked
package org.blindrelay.host;

import org.jspecify.annotations.NullMarked;
