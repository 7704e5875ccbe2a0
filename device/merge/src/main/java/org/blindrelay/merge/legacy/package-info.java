/** Finds what the undos of releases before 0.5.0 left in dispute. */
@NullMarked
package org.blindrelay.merge.legacy;

import org.jspecify.annotations.NullMarked;
