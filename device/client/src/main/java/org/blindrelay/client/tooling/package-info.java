/** The way past the public API, for this project's own tools. */
@NullMarked
package org.blindrelay.client.tooling;

import org.jspecify.annotations.NullMarked;
