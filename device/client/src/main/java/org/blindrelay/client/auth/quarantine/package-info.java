/** Which bundles are held because their author lost the right to write. */
@NullMarked
package org.blindrelay.client.auth.quarantine;

import org.jspecify.annotations.NullMarked;
