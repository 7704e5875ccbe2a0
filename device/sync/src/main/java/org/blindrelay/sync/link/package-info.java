/** Dialling, watching and keeping a link to some gateway. */
@NullMarked
package org.blindrelay.sync.link;

import org.jspecify.annotations.NullMarked;
