/**
 * The graph of changes: which there are, their order, and which saw which. Start at {@link
 * org.blindrelay.merge.graph.History}.
 */
@NullMarked
package org.blindrelay.merge.graph;

import org.jspecify.annotations.NullMarked;
